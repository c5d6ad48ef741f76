# 15. A token is applied twice if one clock is wrong

**Status:** fixed

**How it showed.** With one node's wall clock 11 minutes out, `ONCE` charged a fee twice within a second.

**Cause.** A receipt ended at a Unix time. Its writer's clock set that, and any other's judged it.

**Fix.** One rule for Redis and the library (`api/retention.rs`): a receipt counts until a single monotonic clock has measured the whole retention. Each has a stamp, which is its
writer's time since boot. That node can tell when it is over. Any other honours it for as long as it is stored. The sweeper times another node's stamp from when it first sees it.

**Test.** `a_token_applies_once_though_a_clock_is_an_hour_out` in `crates/cli/tests/operate/clocks.rs`. Without the fix the fee is 1800.
`a_receipt_has_its_whole_time_and_no_more_however_often_the_sweeper_moves` in `crates/harbor/src/api/retention.rs` checks the counting.
The first reproduction no longer shows.

**Cost.** 16 bytes for each receipt. Other nodes remember a token for longer: by an eighth of the retention, and two passes of the sweeper. The stamp follows the old value, where older releases
pass over it, so it is written in any format. A receipt that an older release wrote still ends by the wall clock, and an older release never frees a new one of Redis's.
A machine whose memory is put back to a snapshot takes its time since boot back too. Tokens that it then stamps with readings that it had used before may be forgotten early.
