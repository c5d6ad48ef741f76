# 15. A token is applied twice if one clock is wrong

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** With one node's wall clock 11 minutes out, `ONCE` charged a fee twice within a second.

**Cause.** A receipt ended at a Unix time. Its writer's clock set that, and any other's judged it.

**Fix.** One rule for Redis and the library (since [replaced](../ageing.md)): a receipt counts until a single monotonic clock has measured the whole retention. Each has a stamp, which is its
writer's time since boot. That node can tell when it is over. Any other honours it for as long as it is stored. The sweeper times another node's stamp from when it first sees it.
The rule, the stamps and the sweeper's forgetting (`api/receipts.rs`) are one mechanism. Only the place of a receipt differs, and it must. Each side has to honour what older builds wrote, and to write what they read, until the format is raised.
After that, one place for both would still have to look in the old one, and so add an object to every such transaction. The contents differ too: a typed result, and a Redis reply. Neither side could answer with the other's.

**Test.** `a_token_applies_once_though_a_clock_is_an_hour_out` in `crates/cli/tests/operate/clocks.rs`. Without the fix the fee is 1800.
`nothing_goes_within_its_term_whatever_the_clocks_do` in `crates/harbor/src/api/ageing/tests.rs` checks the counting.
The first reproduction no longer shows.

**Review.** A second reader ran two real builds. The old one never forgot a Redis token that the new one had stamped, so after a rollback it acknowledged a reused token for ever, and never freed it.
Redis's receipts now have stamps only from format 28 on. `a_token_is_honoured_and_then_forgotten_by_either_build` in `crates/cli/tests/operate/upgrade.rs` fails without that.
The library's receipts keep their Unix time beside the stamp, so an older release treats them as its own; that was only read.
With the root of five nodes killed every 2.6 s, tokens with a retention of 15 s were forgotten after 15 to 24 s.

**Why a token may last longer.** That takes nothing from a promise: D30 in [the list](../promises-list.md) says "at least", as the setting always has. A token must be unique, so no client may count on its being forgotten.
Nor can another node forget it on time. The receipt is all that it has of the writer's clock, and it cannot tell a receipt of a second ago from one of an hour ago unless it has watched it, or trusts the wall clocks, which was this bug.
Only the sweeper's pace could be had otherwise, by an index of receipts, at a second write for each token. What the wait does cost is memory.

**Cost.** 16 bytes for each receipt. Other nodes remember a token for longer: by an eighth of the retention, and two passes of the sweeper. A pass over 5 million keys takes half an hour.
The library's stamps follow the old value, where older releases pass over them, so they are written in any format. Redis's need format 28.
A receipt with no stamp still ends by the wall clock, so a cluster must be upgraded to be rid of this bug.
A machine whose memory is put back to a snapshot takes its time since boot back too. Tokens that it then stamps with readings that it had used before may be forgotten early.
