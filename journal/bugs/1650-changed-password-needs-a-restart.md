# 1650. A changed password shuts nobody out until every node is restarted

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It was a part of [bug 1208](1208-removed-node-keeps-its-rights.md).

**How it showed.** A guest that the operator had dropped came back with the old password.

**Cause.** A node read its users once, and a connection kept only a name and a role.

**Fix.** A node follows the users of its cluster file (`api/user_file.rs`). A connection keeps the entry that let it in, and is closed when the file no longer has that entry. This holds for guests and Redis clients, blocked ones too. The HTTP port checks each request.
A file counts once it has been the same at two looks, half a second apart. One that is invalid, or of another cluster, changes nothing.
Whether passwords are needed at all is settled at the start, so a file without users shuts everybody out, and opens nothing.

**Test.** `a_changed_password_shuts_its_user_out_with_no_restart` in `crates/redis/tests/redis/security.rs`, and `the_users_of_a_running_member_follow_its_file` in `crates/harbor/tests/library/open_bugs/guests.rs`.

**Cost.** A node that has users has one more thread. A write that is under way when its connection is closed may commit, with no reply.
