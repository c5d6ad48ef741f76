# 1556. A hostile guest can still hold others up, again and again

**Status:** fixed

**Found by.** A second reader, in what the fixes of [1205](1205-guest-keeps-objects-for-ever.md), [1206](1206-one-user-takes-all-seats.md) and [1319](1319-read-only-guest-can-hush-all-writers.md) left.

**How it showed.** A read-only user took one long hold of a key after another. In the simulator the key's writers waited for 92% of the time.

**Cause.** The hub bounded each hold, but not how often a user took one.

**Fix,** for users that may only read (`hub/guests/resting.rs`). About five times a second, at random, each hub looks at what they keep from others: by a turn, a reservation, an unanswered recall or the priority token. It tells all hubs, which keep a debt for each user and key, and one for the token.
A hold is paid for by a rest twice as long, and the first 5 s are on credit. Beyond that the user's requests for that key wait at the hub, and those that are already queued give way.
The same attack now holds writers up for 37 to 39% of three minutes, credit included. Other attacks reached 45%.

- A transaction earns up to one longest hold of further credit as it rests. Otherwise one that reads many keys starves while its user's other guests keep each in debt.
- Our first version charged readers of a key that does not exist, since the order to send that home waited for them. A hub now leaves such a key alone while a read-only guest is first in its queue.

**Options,** by reasoning. One debt for all of a user's keys would stop a busy, sound user, who always holds something. A debt at each hub alone needs rests that grow with the number of hubs. Counting only long holds lets a queue of short ones through.

**Test.** `crates/sim/tests/guest_rations.rs` has five attacks, each of which succeeds without the fix, and what sound guests may expect. Its first test [replaces the bug's own](../changed-tests.md#a-read-only-users-holds-for-bug-1556).

**Cost.** A sound read-only user whose bodies hold a busy key, or the token, for over a third of the time is slowed to that. A reserved key counts as held even if nobody waits for it. Keys share 4,096 debts, so another key may wait too.
A new view forgets the debts. Hubs send each other one more kind of message, only while such a user holds something.

**What is left** is in [1970](1970-guest-that-may-write-delays-others.md).
