# 1150. A lone node may still serve an older copy that was put under it

**Status:** fixed

**Found by.** The fixes of [812](812-replaced-directory-loses-writes.md) and 1040, by reading.

**How it shows.** An operator puts an older copy under a running lone node. Its next start serves that copy, with no complaint, if the copy was written over the files in place; if the node was killed before it had looked; or if the copy came after the stop and the directory's parent is not writable.

A tester of that fix saw a fourth case on real processes. A start on the emptied directory, as systemd makes one, discarded the handed marks, so a copy that came later was served.

**Cause.** The node had to notice the copy, and only then left its marks where the next start would find them.

**Fix.** A lone node acknowledges a write only once [its marks](../marks.md#outside-the-directory) are synced outside its directory too (`disk/outer_marks.rs`). So it need notice nothing.
If nothing can be written beside the directory, they go to the user's own folder in `/var/tmp`. A start only reads them. They are removed by a founding, and by an orderly stop that finds its last marks under the directory's path.

| Elsewhere | Verdict |
|---|---|
| A copy that comes, or ends, after an orderly stop | It is served. That is how an operator goes back on purpose |
| Every place that the node can write is put back together | No design can tell. A node that can write nowhere outside says so in its log |
| The parent is put back under a running node | `handed-marks` are left as before, if the node sees it |
| One node of a pair | The other has every acknowledged write |

**Test.** In `crates/cli/tests/operate/older_copies.rs`: `an_older_copy_that_is_written_over_a_running_nodes_files_is_not_served`, `an_older_copy_is_not_served_though_the_node_was_killed_before_it_had_looked`,
`an_older_copy_is_not_served_though_nothing_can_be_written_beside_the_directory` and `an_older_copy_that_follows_starts_on_the_emptied_directory_is_not_served`.

**Cost.** One more sync for each commit of a lone node, side by side with that of `marks`, and perhaps on another file system. A kill leaves a file of 8 KiB, which must be deleted to go back to a copy.

**What is left** is in [1557](1557-disks-that-look-sound.md).
