# 863. A copy of the disks, started on other hosts, stops the original cluster

**Status:** open

**Found by.** A tester who followed up other systems' reports.

**How it shows.** Three disks were copied, and started one by one with a cluster file that named only new hosts. Two original nodes exited with code 3, and the copy served a key that was written after it was made. No key was lost.

**Cause.** `ensure_route` in `crates/harbor/src/net/dial.rs` prefers the stored membership's address to the file's. So each copy joins the original cluster, as the newer process of its node.

**Proposed fix.** If the file and the disk disagree on the addresses of this node and of most members, dial only the file's, or refuse to start.

**Test.** `copied_disks_whose_file_has_other_addresses_leave_the_original_alone` in `crates/cli/tests/operate/open_bugs/copies.rs` is expected to fail.
