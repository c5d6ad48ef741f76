# 154. A body whose keys keep expiring while it waits has over 8 retries

**Status:** fixed

**Found by.** A reader of the fix of [129](129-time-of-a-transaction-that-waits.md).

**How it showed.** That fix ran a library body again whenever a key that it had read expired while it waited for another. Nothing counted those runs, and nothing bounded them.

**Cause.** The priority token keeps writers from what a body has read, but cannot stop the clock.

**First fix.** Such a run is now a retry like any other (`Step::Outdated`): the trace counts it, and the sixth takes the token. If a transaction has lost a run so, its runs under the token have their time a second ahead (`body/expiry.rs`).
They wait for any key that would expire within that second, and find it gone. So they cannot lose if their discoveries end within it. There are two such runs within the bound, or three.

We then thought that the rest could not be mended. When a body reads a key that has yet to expire, it is told one of two things, before anybody knows what it will discover next, or how long that will take.
- That the key is there. Its next object may then come after the expiry, and have been written after it. To commit is bug 129 again, and to start over is a retry.
- That it is gone. That is true only once the expiry has come, which may be in a year, and a body has 5 s.

A longer lead only moves the line, and it comes out of the time limit.

The fix of [bug 164](164-script-that-names-keys-by-the-time.md) does not carry over, by reading.
- It doubles the lead, which gives no fixed bound. And the token's holder would then keep a lease from being renewed for longer than a second.
- It sleeps at the end of a pass, where a body sleeps as it meets the key, and so may use its lead up before its next discovery.
  A script has no clock but ours. A body has the machine's, and would see a key gone before its time.

Since [bug 821](821-panic-from-a-state-that-never-was.md) a run that is behind stops at once, and its time is never ahead: it waits for those keys, and moves on. A body that discovers many keys is first given [a snapshot with no expired key](../one-time.md#long-bodies). One that has come to the token by other conflicts is not.

**Fix.** That argument takes for granted that others write meanwhile. A transaction that loses a run to the clock under the token now has its next in a *standstill* (`member/standstill.rs`).
All members hold back their writes, and hubs run no procedure. When the run's objects come late, its member asks the homes whether anything has been written since before the run. If not, they are no news, and its time stands.
So no answer rests on the standstill. Retry 6 has the token, retry 7 cannot lose, and one is to spare.

- A writer that is held back gives its objects up, since the run may want them. Its own run stands if they are unchanged afterwards.
- The homes count writes, so that a body's early commits can be told from others'.
- A hub passes the request on only from a member or guest that uses the token. Between two standstills, writers have as long as the first took, up to 2 s.

**Options.** To let turns under way end first, somebody must know that all have, on every member. The listing's hush ends after 4 s, and a body has 5 s and its waits.

**Cost.** All writers wait for that one run. A body that was under way as it began [may lose a run](1965-standstill-costs-a-declared-body-its-run.md), though it declared its keys. Each late discovery takes a scan, and so an epoch.
What is left is [1610](1610-read-only-guest-outlives-its-keys.md). The standstill brought [1764](1764-standstills-starve-a-writer.md).

**Test.** `a_body_whose_keys_keep_expiring_while_it_waits_has_8_retries_at_most_and_all_are_counted` and `a_body_whose_keys_keep_expiring_has_8_retries_at_most_though_each_run_takes_a_second` in `crates/harbor/tests/library/expiry.rs`.
`a_body_that_outlives_its_leases_has_8_retries_at_most_beside_writers` in `crates/harbor/tests/library/standstill.rs` also checks the answer, and that no write is lost.
