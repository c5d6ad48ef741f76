# 1985. Guests' bursts that wait for a few busy keys can take every place at a hub

**Status:** open

**Found by.** A tester of the fix of [1716](1716-long-queue-starves-among-short-ones.md), on real processes. That fix made it easier to reach.

**How it shows.** A slow body holds three keys. 64 guests, one after another, send 21,000 transactions that each read one of them. A write of an unrelated key then waits until that body ends. 16 guests and ten keys do the same, and 64 guests and one key do not.
Before that fix it took far more keys: 160 did it. Nothing is lost.

**Cause.** A share is a part of the places that are free, and a stuck burst keeps what it got while many were. So about 130 bursts in turn take all 19,200. Each key used to have one share for its readers, and now has one for each guest.

**Options,** by reasoning. Guests could go back to the common share once seven eighths of the places are taken. But that brings 1716 back at an overloaded hub. There a write waits for as long as the load lasts, and here only for one body, so that fix also stays.

**Proposed fix,** not tried. Give guests' lanes a smaller share while few places are free. `admission/shares.rs` knows only one size of share.

**Test.** `bursts_that_come_in_turn_and_read_a_few_busy_keys_leave_places_for_others` in `crates/sim/tests/guest_places.rs` is expected to fail.
