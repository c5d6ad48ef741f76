# 854. One guest's waiters take a gigabyte of its hub

**Status:** open

**Found by.** A tester of guests.

**How it shows.** 150 waiters that have each read 9,900 missing keys make the hub grow by 1.2 GB. About 128 MB is promised, and `harbor guests` shows 90 MB.

**Cause,** by reading. `check_wants` in `hub/guests/filter.rs` charges 64 bytes for an object, and a watched one costs about 830. The objects of an `Extend` are not charged to the account.

**Proposed fix,** not tried. Charge the real cost. That makes [870](870-guest-with-wide-waiters-is-expelled.md) come much sooner, so mend both together.

**Test.** `a_guest_s_waiters_take_about_128_mb_of_its_hub_at_most` in `crates/harbor/tests/library/open_bugs/guests.rs`.
