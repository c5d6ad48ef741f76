# 870. A guest with many wide waiters is expelled without end

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** 2,500 waiters declare 1,000 keys each. Their bodies run 60,000 times in 20 s, though nothing changes, and no caller gets an error.

**Cause.** `check_memory` in `hub/guests/filter.rs` closes the line at 128 MB. The guest does not know the limit, so it dials again and asks for the same.

**Fix.** The hub refuses the request or the waiter that finds no room, which fails with `OutOfMemory`. The guest could not decide that, since it knows nothing of other guests. A burst [waits](1460-burst-of-guests-is-refused.md), and is not refused.

**Test.** `a_guest_with_too_many_waiters_comes_to_rest`, `a_request_that_finds_no_room_fails_and_its_guest_stays` and `a_burst_of_a_guests_transactions_waits_at_the_guest_and_none_is_refused` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** That of [854](854-guests-waiters-take-a-gigabyte.md).
