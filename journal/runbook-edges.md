# What a cluster does while the operator acts

**Decision.** [The runbook](../docs/runbook.md) has steps, for somebody in a hurry. What the cluster does by itself meanwhile, and its times, are here.
The runbook had grown to 6,700 words, and the section on a full disk had 600 of them around one step: make room.

## Disks that are nearly full
On disks that are all but full, overwrites wait for the log to be trimmed, and are refused if that makes no room in two seconds. Large writes slow down well before that, and one is refused if such a write from every hub would take a third of the free space. Delete keys, or make room.
While many nodes are down, each write takes more of the other disks, and the log is trimmed only if they could hold the data that way.
An upgrade, and some changes of members, such as removing two of five, log all data afresh beside the old log. That begins only if the members have room for it. Otherwise `harbor status` names those that are short, and what they need. The old members serve meanwhile, and the change is tried again until it fits, with a short pause each time. To give a removal up, stop its command, and run `harbor cluster remove --cancel --node ID`.

## Disks that hang
Once a write, a keeper's write to its store, or a read of the log for a start or a recovery has been out for 2.4 s (six times `suspect_after_ms`) the node is `down`, and loses its roles. While most disks take over half that, it keeps them for twice as long.
It comes back by itself if the disk does. Until then it counts as missing, in a cold start too, and for 8 s more if it hung during one. A cold start waits for a disk that is only slow, and after 20 s allows a write twice as long. A disk that nobody writes to is not tested.
If the majority needs such a node, `status` says "In doubt", unless only its reads hang and the view is live. Bring back the other nodes before you kill that one.

## Notes of how far a log has gone
A lone node keeps a note of how far its log has gone, in `DATA_DIR.kept-marks`, and another under `/var/tmp/harbor-UID`, or in systemd's `CacheDirectory`. Any node that finds its files replaced leaves one too, as `DATA_DIR.handed-marks` and as `handed-marks` inside the copy. The next start then refuses to serve a copy that lacks acknowledged writes, so put the node's own directory back. To go back to a copy on purpose, stop the node with SIGTERM first, which removes its notes. After a kill, or `harbor cluster down`, delete them yourself: its log names them at each start.

## Partial partitions and lossy links
A *partial* partition, in which role holders reach the leader but not each other, pauses commits once, for 3 s or more: about 10 if a role holder also restarts. The logs then show a view
whose `reason` is `DeadLinks`. Roles go only to nodes that reach everybody, which may be the leader alone, so capacity can fall; they spread
again some 10 s after the network is mended. A member that cannot reach its hub gets another in the same way, unless it reaches hardly anybody.
One that cannot reach the leader gets another, or is relayed by a third node. It then shows as `up`, and the rare event "a packet is relayed around a dead link" counts at both ends.
A member whose link to its hub loses large packets, or many, sends its data by way of a third node. The rare event "member: it takes a detour to its hub" then counts there: look at that link and its MTU.
A link between nodes that loses large packets stalls for some seconds at first. It then sends small segments, which costs processor time. If those are lost too, it sends under 1 kB for each round trip, and the rare event "link: a piece is sent on a link that loses large packets" counts.
Either ends within 15 s of mending the MTU. A node whose data links carry nothing, carry only such pieces, or keep being reset gets no role.

## A backup that is interrupted
If the view changes
meanwhile, or the node that sends it dies, it starts over once, and from then on goes on from where it was, however often that happens.
For that the cluster keeps its writes in [the feed](../docs/feed.md#what-is-kept) until the backup ends, or for 20 minutes of one view if that is killed. The command then needs room for a second copy and those writes beside `FILE`, and memory for the keys that change.
It gives up after ten interruptions with no progress. A guest's backup starts over each time.

## Tokens in a restore
If the file has another use of a token, with another result, the later stays. That is the cluster's own, if one of its members took the backup and no other was restored since. If it cannot be told, the token stays used, and gets an error in place of either result.
Tokens that a restore has written stay used, even after `FLUSHALL`, whether it was finished or aborted. So another backup then needs `--exact` or `--overwrite` while the cluster has any token.

## Changes of members
Commits pause for all the data to be written again if a cluster comes to have an even number of nodes, and too many of them cannot fetch the writes that they have missed. Before such a change they try for 8 s, and 100 s more for each GB.
If a command with `--old-copies-destroyed` is killed or suspended, your word ends at once, and a removal that still needs it is dropped some ten seconds later. The next change may then ask for the word again. That of a program holds until the change is finished.
