# 91. The scrub skips the `views` files

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** Both files rotted on one node, and later on another. All looked healthy until a power cut, and then the cluster refused to start.

**Cause.** The scrub walked only the log's fragments.

**Fix.** Each node writes one of the two files afresh, from memory, whenever half a period of the scrub has passed without a write. Reading them back would only show the page cache. So such rot is mended, but not reported.

**Test.** `the_views_files_of_every_node_may_rot_in_turn` in `crates/sim/tests/log/scrub.rs`. Without the fix the cluster refuses to start. The reproduction no longer shows.

**Review.** By reading, the writes alternate, an idle node wakes for them, and a torn one spoils only the older file. Nothing broke.

**Cost.** Two small writes a day on each node.
