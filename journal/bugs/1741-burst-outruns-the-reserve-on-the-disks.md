# 1741. A burst of large writes fills disks that are nearly full

**Status:** open

**Found by.** A tester of the fix of [1304](1304-no-room-is-kept-on-the-disks.md), on real processes.

**How it shows.** Disks of 100 MiB hold 57 to 72 MiB of data, and refuse more. Then 24 to 40 clients overwrite values of 900 KB. A lone node stops, or a majority of three or five. Three such clients stop none. A burst can also add so much data that overwrites stay refused until keys are deleted. Nothing is lost.

**Cause.** Members refuse writes only once the hub has heard of the lack, and has told them. The reserve for what is on its way meanwhile is an eighth of the share and two segments (`log/space.rs`). The members' budgets allow more than that, and so does one transaction.

**Proposed fix,** not tried. The hub subtracts what it has dealt since each report, and grants members their budgets only out of the room that is left.

**Test.** `a_burst_of_large_overwrites_fills_no_disk` in `crates/sim/tests/log/room.rs` is expected to fail.
