# 4002. A node whose disk fills stops, and stops again at each start

**Status:** fixed

**Found by.** It was a known limit. A review of the code added a way to get there: a minority dies during large writes, and the recovery logs the tail again at a lower k.

**How it showed.** The node ended with "No space left on device". If that befell a majority, no key could be deleted until somebody found more room and started them.

**Cause.** Any error of the disk ended the node, since after a failed write nobody can say what the disk holds.

**Fix.** A file takes its room before it is written, and [a refusal is an answer](../held-room.md). The node runs on, counts as down, hears of trims, and stores again once it has room. On short disks, the hubs' windows and the largest record are small enough to be logged again at a k of 1. A write that makes a file grow costs one more system call.

**Test.** `a_member_whose_disk_fills_runs_on_and_stores_again_once_it_has_room` and the two after it in `crates/sim/tests/log/full_disks.rs`, and `a_node_whose_disk_fills_says_so_and_comes_back_once_there_is_room` in `crates/cli/tests/operate/full_disks.rs`.
