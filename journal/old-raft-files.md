# Old Raft files, and the forced starts in them

**Decision.** The Raft file's types are frozen as formats 26 to 28 wrote them (`views/consensus/old/types.rs`), and converted as the file is read. A log that an old forced start has forked
gets a *lineage* that no other side of the fork shares, and so counts as another cluster's. A file whose checksum holds is never taken for torn.

## The problem
The wire and the disk shared their types, and postcard numbers variants by their places. Deleting `ForceStart` would have had old entries misread, or made the file unreadable.
An unreadable file counted as torn, so the disk looked blank, and a minority of such nodes would have been overwritten in silence.

The forced start has gone, but its forks lie on disks. Both sides have one cluster id, and either may have the higher group number or view id ([bug 257](bugs/257-old-disk-outranks-a-forced-start.md)).
It is not enough that the losing side's log does not win. If its node is let in, its Raft files are overwritten, so that side can never be salvaged. And its segments speak of later views,
which stops every recovery; or, if the log id is the same on both sides, of a later start of the log.

## The rules
1. **An old log only ever begins a cold start.** No older process can connect, so no old group has a live voter. Its records are converted too, since a cold start commits them all.
2. **This format numbers its groups from 2⁴⁰.** So its logs outrank all older ones by the comparison that was there already.
3. **Two logs have one history if they have one cluster id, and either neither was ever forced, or both show one view that opened after the forced start.** A view's tag has its root's random incarnation,
   so no other side can show it. The views are taken once, at the conversion, and are kept for good (`Lineage::forced_views`). Heartbeats, snapshots and the census compare lineages where they compared cluster ids.
4. **A log that ends in a forced start shows no such view,** and so agrees with nobody. The cold start refuses, and names `harbor salvage`.
5. **The first recovery writes the whole state afresh,** since the history names the format of its log.

## Options
| | |
|---|---|
| Refuse every disk that was ever forced | Simplest. But a cluster that has served for a year since would need a salvage and a restore |
| Compare the *era*, the million in which the view ids lie | Misses two starts that know nothing of each other. Formats 26 and 27 give both the next million |
| Mix the era into the cluster id | No new field, and the same gap |
| Keep the old refusals (`is_forced_past` and four more) | They refuse what has *certainly* gone another way, and so lose data in doubt. And they are most of what was to be deleted |
| **Demand a view in common** | One rule, which errs only by refusing |

## What it costs
- A node that is only behind is refused, if the cluster was once forced, and the best log shows none of its views. Nearly every forced start began a new log id, which all later views share, so that takes two changes of membership without it, or a missed forced start. Emptying its disk ends the stop.
- A disk of the other side stops a cold start for as long as its node runs, as one of another cluster does. It does not disturb a cluster that serves.
- A disk of an undone forced start that has lost its Raft files shows no lineage, and its segments speak of a later view. That stops the first start until the disk is emptied. In five runs on real processes, of either side, no write was lost.
- A minority that was forced to start alone still starts alone. The rest neither get its vote nor lose their disks, but if the operator writes it off there are two clusters, as there were.
- A disk that was empty in a start that was undone, and has not caught up since under 7147bca1, keeps a birth mark from a view that never comes. It counts as lost in every recovery until it is emptied. That is safe, and the code that renewed such marks has gone.

## Tests
`views/tests/old_logs.rs` starts on files that 7147bca1 wrote in formats 27 and 28: every pair of three sides, with each node as the odd one, before and after the first start. `formats/directories` has whole disks.
