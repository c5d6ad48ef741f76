# 1942. A new host gets the operator's own absolute path

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes at 56840c1c. 370d2925 has the same code.

**How it showed.** In a cluster file with relative paths, `replace --host` gave the new node an absolute one. A rehearsal on a copy of the folder then ran on the original's disk, and its `FLUSHALL` emptied the original.

**Cause.** The path was taken from the file as loaded, with its paths resolved. That was [864](864-commands-on-a-copy-act-on-the-original.md) by another way.

**Fix.** It is taken from the file as written.

**Test.** `an_add_of_two_hosts_can_be_repeated_once_the_first_has_joined` in `crates/cli/tests/operate/open_bugs/members.rs` now checks the paths.

**Cost.** None. A file that already has such a path keeps it, and the changelog says to look.
