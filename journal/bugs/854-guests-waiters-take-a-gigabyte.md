# 854. One guest's waiters take a gigabyte of its hub

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** 150 waiters that have each read 9,900 missing keys make the hub grow by 1.2 GB. About 128 MB is promised, and `harbor guests` shows 90 MB.

**Cause.** `check_wants` in `hub/guests/filter.rs` charges 64 bytes for an object, and a watched one costs about 830. The objects of an `Extend` are not charged to the account.

**Fix.** `hub/guests/room.rs` charges 1 KB for a turn, 384 bytes for each of its objects and 576 more for one that is watched. Extensions are charged too. Waiters may fill half of a guest's 128 MB, and requests three quarters. A user's guests together may fill like parts of what other users leave of 512 MB.

**Elsewhere.** The bound on all guests left each an even share, but shares shrink as guests come, and the first kept theirs. The hub now also closes the lines of those who hold most. The buffers of connections had the same flaw, and have a test in `crates/harbor/src/lines/mod.rs`.

**Test.** `a_guest_s_waiters_take_about_128_mb_of_its_hub_at_most` in `crates/harbor/tests/library/` measures the process, which grew by 128 MB. `one_users_waiters_leave_room_for_anothers_and_those_that_find_none_fail` is in `crates/sim/tests/guest_bounds.rs`.

**Cost.** A guest can have about 33,000 waiters of one key, or 69,000 keys in wide ones. A key counts for each waiter that has it, though they share some of its memory.
