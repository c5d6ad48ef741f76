# 219. After three detours a member refuses for a minute, even if each has worked

**Status:** fixed

**Found by.** A tester of the fix of [bug 169](169-link-loses-large-packets.md).

**How it showed.** A member was on a detour while the other nodes were restarted in turn. At its third detour its waiter got `TRYAGAIN`, and from the fourth it refused large requests for 55 s.
It did the same if its first three ways lost large packets too, though four others were sound. No data was at risk.

**Cause.** Any stalls within a lease of each other made a streak, though requests committed between them. And three stalls barred all ways, tried or not.

**Fix.** A streak ends once all that it held up has been answered, and nothing refused. A long streak bars only the ways that it has tried (`member/stalls.rs`).

**Test.** In `crates/sim/tests/black_holes.rs`, `detours_that_work_do_not_add_up_to_a_refusal` and `a_member_tries_a_fourth_way` fail without the fix.
On real nodes, the rolling restart now passes with six detours. With three bad ways, only the first request is refused.

**Review.** It held for a tester while the relay was paused, killed or cut off, and while the bad links moved. A way that had been mended stayed barred for up to 50 s: see bug 220.

**Cost.** A member that no way helps tries each of about eight once, where it tried three. While it looks for a sound one it may still refuse: that is [bug 220](220-several-bad-ways.md).
