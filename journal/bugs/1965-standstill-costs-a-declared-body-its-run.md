# 1965. A standstill can cost a declared body its run

**Status:** open

**Found by.** A reader of the documents. The fix of [154](154-keys-that-keep-expiring-cost-retries.md) caused it, and had added it to promise 5 as an exception. The promise is as it was again.

**How it shows.** A body keeps to its declared keys, and is under way as a standstill begins. It is run again if somebody else writes one of them before it has them back. The retry is counted, and no answer is wrong.

**Cause.** It may not commit in the standstill, whose run may want its objects, so it gives them up (`member/hush.rs::hold_still`). That run may write them, and so may a rival that asks first afterwards.

**Options,** by reasoning. None was built.
- It could keep its objects unless that run wants them. Then one of the two must still lose a run, and a standstill can outlast a turn.
- The standstill's run could begin only when all turns under way have ended. That is a whole fix. But every member and guest must then say so, and one that is silent must be fenced first, which takes new messages.
  To wait out the longest turn instead would stop all writers for 12 s more each time.

**Test.** `a_body_that_keeps_to_its_declared_keys_is_not_run_again_for_a_standstill` in `crates/harbor/tests/library/standstill.rs` is expected to fail.
