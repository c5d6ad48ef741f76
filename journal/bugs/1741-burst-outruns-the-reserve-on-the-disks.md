# 1741. A burst of large writes fills disks that are nearly full

**Status:** fixed

**Found by.** A tester of the fix of [1304](1304-no-room-is-kept-on-the-disks.md), on real processes.

**How it shows.** Disks of 100 MiB hold 57 to 72 MiB of data, and refuse more. Then 24 to 40 clients overwrite values of 900 KB. A lone node stops, or a majority of three or five. Three such clients stop none. A burst can also add so much data that overwrites stay refused until keys are deleted. Nothing is lost.

**Cause.** Members refuse writes only once the hub has heard of the lack, and has told them. The reserve for what is on its way meanwhile is an eighth of the share and two segments (`log/space.rs`). The members' budgets allow more than that, and so does one transaction.

Members that lag miss epochs, and so have room. They then made up the majority for which nothing was refused, while those that kept up filled.

**Fix.** Where no majority has room for all that the budgets allow, [a ration and a brake](../room.md#bursts) keep what is on its way within the room that is left. A member that is short tells its room before it acknowledges.

**Tried.** The ration alone passed in the simulator, but nodes stopped in 4 of 11 runs on real processes, because of those that lag. With the brake none did, and far fewer overwrites were refused. The hub cannot simply refuse: it has no way to turn down a record but to fence its member.

| Elsewhere | Verdict |
|---|---|
| One transaction that is larger than the room | It is refused |
| Procedures that a hub hosts | They run on their members while the ration is under 1 MiB |
| Overwrites from many guests | The brake holds them |
| New values from many guests, or very large ones | [1975](1975-burst-of-new-values-overshoots.md) |

**Test.** `a_burst_of_large_overwrites_fills_no_disk` and the three named `bug_1741_` in `crates/sim/tests/log/room.rs`.

**Cost.** None while a majority has 128 MiB free for each member, divided by k: 384 MiB for three. Below that, large writes are slower, and one transaction may write a third of the free space, in a cluster of three.
