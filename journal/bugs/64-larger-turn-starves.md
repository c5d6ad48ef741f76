# 64. A turn of over 4 KiB starves behind light ones

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** Beside 6,000 clients that read values of 4,000 bytes, a turn of 5,000 bytes was never granted. It kept its object from all other nodes meanwhile.

**Cause.** Light turns never wait for their member's window, but they filled it.

**Fix.** They take no room in it, as with snapshots. The member's places bound them.

**Test.** `light_turns_do_not_keep_a_members_window_from_a_larger_one` in `crates/sim/tests/starvation.rs`. Without the fix the larger turn starves.

**Review.** A second reader read the window's other users, and ran the first reproduction again. It no longer shows.

**Cost.** A member may have a full window and 32 MiB of light turns out at once.
