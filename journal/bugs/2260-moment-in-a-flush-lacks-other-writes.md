# 2260. An archive lacks the moments in a flush, though clients wrote in them

**Status:** fixed

**Found by.** [The check of the promises](../promise-checks.md#with-handovers-spreading-and-streams), by reading, and then on three nodes.

**How it shows.** A client counts in database 1 while `FLUSHDB` empties database 0. A restore `--to` a time after ten acknowledged steps has none of them. It prints the earlier moment that it has reached, and the runbook says so.
But it is not refused, and the stretch is as long as the flush: minutes, with large data. By reading, the same holds during a restore of one prefix, and for the latest state if the cluster is lost in either.
No moment after the end lacks anything.

**Cause.** `serves_clients` in `crates/harbor/src/backup/archive/replay.rs` is from when nobody could write beside such a marker.

**Fix.** One rule: a moment has each key as clients could last see it. A key is gone if a flush has deleted it, is as it was before if a restore has shut clients out of it, and is otherwise as it is stored.
So the state in a flush is the stored one, less the marker's keys. That in the restore of a prefix is made of two stored states. Each key takes its collection's parts along, as in an excerpt (`backup/selection.rs`).

To skip the restore's patches, as was first proposed, would not do. The restore and the clients both write the garbage list, so its later patches would not fit. And a list that names a collection from before would have it collected.

**Elsewhere.** A salvage already left out a flush's keys. In any restore it says that it has no whole state.

**Test.** `a_moment_in_a_flush_has_what_clients_wrote_in_it_and_none_of_its_keys` and `a_moment_in_the_restore_of_a_prefix_has_its_keys_from_before_and_all_that_clients_wrote_to_others` in `crates/harbor/src/backup/archive/replay/tests.rs`. Each restores the midst, as the latest state and as an earlier one.

**Cost.** Such a moment reads the full backup once more, and one in a restore makes two states. Other moments cost the same.
