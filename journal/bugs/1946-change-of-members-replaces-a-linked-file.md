# 1946. A change of members replaces a linked cluster file, and changes its owner

**Status:** fixed

**Found by.** A tester of operations, on real processes.

**How it shows.** If `cluster.toml` is a link, the real file keeps the old members. If root runs the command in the nodes' folder, the file becomes root's, and the nodes' user cannot read it.

**Cause.** `edit_file` (`crates/admin/src/cluster/mod.rs`) renamed a new private file over the name.

**Fix.** It follows the link, and gives the new file the old one's owner and group, with their rights. If it may not, it says so. A crash between the two steps leaves the file private to whoever ran the command.

**Test.** `bug_1946_a_change_of_members_keeps_the_files_link_owner_and_group` in `crates/cli/tests/operate/open_bugs/repeats.rs`.

**Cost.** The command must be able to write in the real file's folder.
