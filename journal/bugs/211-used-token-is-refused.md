# 211. A used token is told that nothing was applied

**Status:** fixed

**Found by.** A lead, which a developer reproduced. The other cases, by reading.

**How it showed.** After a refused `WATCH`, an `EXEC` with a used token got `TRYAGAIN`, and then nil. The manual promises the first reply, "whatever comes with it and whatever was watched". Nothing ran twice, but a client could take its write for undone.

**Cause.** Only the body looked at the receipt, and these refusals come before any body runs:
- an `EXEC` after a refused `WATCH`, and `EXECABORT`;
- `ONCE` with a command that is unknown, malformed or forbidden;
- a transaction whose declared keys have grown past 64 MiB since the first attempt. That got `TooLarge` on each resend, in the library too.

**Fix.** The receipt has the last word on a refusal. In Redis, a request with a token that cannot run, or whose transaction fails, becomes a `Job::Refused`, which only looks at the receipt.
A `WATCH` attempt ends when that is answered, and not before. So a block that is sent again after an interrupted look still does not run unguarded.
In the library, `TooLarge` is followed by a second transaction that declares only the receipt (`api/transaction.rs::or_first_result`).

These still speak of their own attempt alone, [as promised](../../docs/promises.md#4-a-node-cut-off-from-the-majority-commits-nothing): a node that is cut off, stopping or being restored, and a missed deadline. None of them can ask.
Nor is a receipt shown to a user who may not say `ONCE`, for a `ONCE` that is itself malformed, or to a library transaction that declares more keys than any may.

**Test.** `a_used_token_gets_its_first_reply_after_a_watch_that_was_refused` and the two after it, in `crates/redis/tests/redis/transactions.rs`.
`a_token_returns_its_first_result_though_its_keys_have_grown_too_large_to_fetch` in `crates/harbor/tests/library/transactions.rs`. Each failed without the fix.

**Review.** It held for a tester: with a refused `WATCH`, `EXECABORT`, bad commands, keys that had grown, and ACLs, and in 18,900 commits with 8,800 replays under faults.

**Cost.** A refusal of a request with a token takes a transaction more. On a node that is cut off it waits, and becomes `TRYAGAIN` or `UNKNOWN`. No format has changed.
