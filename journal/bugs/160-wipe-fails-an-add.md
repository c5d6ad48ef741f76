# 160. In a local cluster, a `wipe` can fail an `add` whose nodes have joined

**Status:** fixed

**Found by.** A tester of the core, as a lead. The second reader of bug 132 had seen it too.

**How it showed.** Saving the disk of a node that had just been wiped, which is the last step of `add`, failed with "cannot copy the disk of node 2". The race of the two commands was not run.

**Cause.** `wipe` did not take the cluster's lock, and a disk that was gone counted as an error.

**Fix.** `wipe` and `rewind` hold the lock from the kill on, so no command copies the disk or starts its node meanwhile. The copy of a wiped disk is empty.
An `add` whose new node is killed before it is ready still fails, and says that it has stopped.

**Test.** `a_disk_that_is_wiped_meanwhile_is_saved_all_the_same` in `crates/cli/tests/operate/membership.rs`. It failed without the fix.

**Review.** A tester ran one `wipe` during an `add`, and one `rewind`. Both passed.

**Cost.** None known.
