# 190. A link that loses many packets makes a member refuse

**Status:** fixed

**Found by.** A tester, on a link that lost half its packets.

**How it showed.** Clients got `UNKNOWN`, though their node had sound links to a majority. In the simulator, 20 of 900 runs refused in which a member's link to its hub lost 15 to 50%. No data was at risk.

**Cause.** The leader gives a member another hub only if a probe finds their link dead. Over a lossy link, one call often gets through. The member's transactions need several round trips in a row, and TCP doubles its wait after each loss.

**Fix.** The detours of [bug 169](169-link-loses-large-packets.md). Either the control lane is dead too, and the probe shows it, or it is not, and the member goes by way of another node. None of those 900 runs refuses now.

**Test.** In `crates/sim/tests/black_holes.rs`, `nobody_refuses_whichever_link_loses_half_its_packets` and `nobody_refuses_if_the_link_to_a_hub_loses_under_a_third_of_its_packets`. Both fail without detours. The simulator's links can now lose packets.

**Review.** A tester ran it once. No detour was taken in that run, so it shows little.

**Cost.** That of bug 169. A node all of whose links are that lossy still refuses, as one that is cut off does.
