# 4140. Each `build_indexes` of an older program throws a live rebuild away

**Status:** open

**Found by.** A tester of the late fixes to tables, at b31320df. The fix of [4134](4134-killed-rebuild-refuses-rows-for-good.md) brought it in.

**How it shows.** A newer program makes an index of 300,000 rows no longer `optional`, which takes 7 s. Older programs start every 1 to 3 s, and call `build_indexes`. The rebuild had not ended after 35 s, and ended 8 s after the last such call. Nothing is lost, and no answer is wrong.

**Cause.** `begin_backfill` in `crates/harbor/src/tree/table/upkeep.rs` drops any rival that is being built, whether or not its builder lives.

**Options.** Drop a rival only once its position has stood still for a while. Or let the older program finish the rival, which needs the newer one's declaration.

**Test.** None yet.
