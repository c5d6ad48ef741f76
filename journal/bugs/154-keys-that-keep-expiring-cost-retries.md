# 154. A body whose keys keep expiring while it waits has over 8 retries

**Status:** open

**Found by.** A reader of the fix of [129](129-time-of-a-transaction-that-waits.md).

**How it showed.** That fix ran a library body again whenever a key that it had read expired while it waited for another. Nothing counted those runs, and nothing bounded them.

**Cause.** The priority token keeps writers from what a body has read, but cannot stop the clock.

**Tried.** Such a run is now a retry like any other (`Step::Outdated`): the trace counts it, and the sixth takes the token. If a transaction has lost a run so, its runs under the token have their time a second ahead (`body/expiry.rs`).
They wait for any key that would expire within that second, and find it gone. So they cannot lose if their discoveries end within it. There are two such runs within the bound, or three.

What is left cannot be mended. When a body reads a key that has yet to expire, it is told one of two things, before anybody knows what it will discover next, or how long that will take.
- That the key is there. Its next object may then come after the expiry, and have been written after it. To commit is bug 129 again, and to start over is a retry.
- That it is gone. That is true only once the expiry has come, which may be in a year, and a body has 5 s.

A longer lead only moves the line, and it comes out of the time limit. We keep the right answer, and go on retrying.

The fix of [bug 164](164-script-that-names-keys-by-the-time.md) does not carry over, by reading.
- It doubles the lead, which gives no fixed bound. And the token's holder would then keep a lease from being renewed for longer than a second.
- It sleeps at the end of a pass, where a body sleeps as it meets the key, and so may use its lead up before its next discovery.
  A script has no clock but ours. A body has the machine's, and would see a key gone before its time.

Since [bug 821](821-panic-from-a-state-that-never-was.md) a run that is behind stops at once, and its time is never ahead: it waits for those keys, and moves on. A body that discovers many keys is first given [a snapshot with no expired key](../one-time.md#long-bodies). One that has come to the token by other conflicts is not.

**Since [the rule of one time](../one-time.md)** it is worse, by reading, for a body that reaches the token through other conflicts and still has many expiring keys to discover.

**Test.** `a_body_whose_keys_keep_expiring_while_it_waits_has_8_retries_at_most_and_all_are_counted` in `crates/harbor/tests/library/expiry.rs`. Without the fix it has 10 runs, and a trace with no retry.
`a_body_whose_keys_keep_expiring_has_8_retries_at_most_though_each_run_takes_a_second` is expected to fail.

**Review.** A tester ran 51,000 commits with short leases, and saw 6 retries at most. By reading, the token's holder may end a short lease that is being renewed, since it holds the key while it waits that out.

**Cost.** The token's holder may sleep for up to a second of its time limit, and others wait for the token meanwhile. No format has changed.

**Known issue.** A library body may have over 8 retries if, in each of its last runs, it discovers a new key after more than a second, which includes its wait for keys that are about to expire, and a key that it had read has expired by then. Its answer is right, and its trace counts every run. Declare the keys.
