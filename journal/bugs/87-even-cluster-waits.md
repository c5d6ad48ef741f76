# 87. An even cluster waits for its last node, though every file is up to date

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** Three nodes grew to four, and the file was copied to every host. Later one died and two restarted. The cluster waited for the dead one.

**Cause.** The node that had not restarted reported the file that it had read at its start.

**Fix.** A process that has been admitted reports its log's members, and those nodes of its file that the log has not seen off. Its log is newer than its reading of the file.

**Test.** `an_even_cluster_spares_one_though_a_running_member_has_read_its_file_before_it_grew` in `crates/core/src/views/tests/cold_start.rs`. Without the fix it fails. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Only read: a joiner in the file of a running member still makes the checksums differ, so nobody is spared then. Nothing was found.

**Cost.** None known.
