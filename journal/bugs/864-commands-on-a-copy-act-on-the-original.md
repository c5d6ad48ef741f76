# 864. Commands on a copy of a local cluster's folder act on the original

**Status:** open

**Found by.** A tester of the manual.

**How it shows.** While the original runs, `cluster up` on the copy reports success and prints the original's address. If the copy has the pid files, `cluster down` on it stops the original.

**Cause.** `LocalCluster::process` believes a pid file, and `wait_until_serving` whoever answers at the address. Neither asks which folder that process uses.

**Proposed fix.** Count a process only if it runs on this folder.

**Test.** `a_copied_folder_does_not_take_the_originals_nodes_for_its_own` in `crates/cli/tests/operate/open_bugs/copies.rs` is expected to fail. `cluster down` has none.
