# 1450. A lone node serves an older copy of its whole folder

**Status:** fixed

**Found by.** A tester of the fix of [1150](1150-copy-written-over-a-running-node.md), on real processes.

**How it shows.** `harbor node --dir D` runs, and an operator puts an older copy of `D` back. The next start serves it with no complaint, if the node was killed before it had looked. If the copy is of a running node and is written in place, it is served even after SIGTERM.

**Cause.** The kept marks are in `D/node-0.kept-marks`, so the copy replaces or removes them too. An orderly stop saw that `marks` were not its own, but only left the kept ones as they were.

**Fix.** Before each acknowledgement, a lone node also writes a spare in the user's own folder under `/var/tmp` (`disk/outer_marks.rs`). Under systemd that is the service's `CacheDirectory`. A stop that finds other marks hands on its own from memory.

**Options.** The spare cannot replace the note beside the directory: a container loses `/var/tmp`, and keeps its volume. A commit does not wait for the spare's sync, or the system's disk would set its pace. The page cache outlasts a kill, and a sync follows within 100 ms and that disk's own time. So only a power cut can leave the spare behind, and by no more than that.

| Elsewhere | Verdict |
|---|---|
| One note is of a copy that was once started, and higher than the other | Each is a witness by itself. At first the higher hid the lower |
| A note that is root's, and cannot be read | The start fails, and names the file. To pass over it could serve an older copy |
| A note that is a link | It is read through the link, and the first write puts a file in its place |
| One ruined `marks` in a pair | It stops nothing: a lost mark is no proof that an epoch was marked (`the_marks_of_every_node_may_be_ruined_in_turn`) |

**Test.** `an_older_copy_of_the_whole_folder_is_not_served` and `an_orderly_stop_that_finds_a_copy_of_the_whole_folder_hands_on_its_own_marks` in `crates/cli/tests/operate/older_copies.rs`.

**Cost.** A buffered write for each commit of a lone node, and up to ten syncs a second on the system's disk. A kill leaves 8 KiB there. To go back to a copy after a kill, that file must be deleted too. The node's log names it.
