# 278. With a home down, an interrupted restore may be refused for lack of memory

**Status:** fixed

**Found by.** A tester of the operator's tools, at 4fd519db.

**How it showed.** A restore of 63 MiB onto three homes of 30 was interrupted, and one of them died. Clients were shut out, and the same command said that nothing was written, and that the backup does not fit.

**Cause.** The room was counted again, over the homes of the present view.

**Fix.** It is not counted for a backup whose restore has begun (`backup/attempt.rs`).

**Test.** `a_restore_that_has_begun_may_go_on_though_there_is_less_room_now` in `crates/harbor/tests/library/backups.rs` fails without the fix.

**Review.** A second tester reran the first case, and five variants, among them a cold start and two commands at once. Each ended with exactly the saved data. A fresh restore that does not fit is still refused.

**Cost.** The homes that are left may then be over their limit, as after any loss of a home. The cluster refuses to grow until there is room.
