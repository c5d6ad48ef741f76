# 218. On a line that is only narrow, a member takes detours, and refuses more

**Status:** fixed

**Found by.** A tester of the fix of [bug 169](169-link-loses-large-packets.md), which caused it.

**How it showed.** A member's connections carried 50 kB a second, and some values had 150 kB. It refused in 7 runs of 9, and in 3 of 9 before there were detours. No data was at risk.

**Cause.** A single packet never makes a link busy, so a probe behind a large one was overdue. The hub's routine fence of a slow member then passed for a lost session.
The detour crossed the same line, all was sent again, and the hub forgot to wait longer.

**Fix.** Each end notes when it has sent a packet of 8 kB or more, and the hub says so in its answer to a ping. Behind such a packet, a fence is no stall until the probe has been out for 4.8 s. A broken connection still is one.

**Test.** In `crates/sim/tests/black_holes.rs`, `a_member_on_a_narrow_line_takes_no_detour` fails without the fix, and the test after it guards the other side. The simulator's links can now be narrow.
In 54 simulated runs at 16 to 500 kB a second, 2,534 transactions committed and 168 were refused, just as with detours turned off. Without the fix it was 2,031 and 229.
On real nodes, two of the tester's runs now took no detour, but both still had three refusals. What is left is [bug 221](221-large-write-on-a-narrow-line.md).

**Review.** It held for a tester on lines of 0.4 to 4 Mbit/s, alone and with large packets lost. What the tester found beside it is in bug 221.

**Cost.** One more field in a message of format 28. If a link does lose a value of 8 kB or more, the detour comes after 5 to 6 s instead of 3, and each bad way costs 4.8 s instead of 3.6.
A line that is behind by over 4.8 s, or that small packets alone fill, can still lead to a detour.
