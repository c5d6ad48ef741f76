# 901. `lock_reads` lets its keys go when the body discovers another

**Status:** open

**Found by.** A tester of earlier leads.

**How it shows.** A body locks one key, and then reads another that it has not declared. A write to the first is acknowledged in mid-body, and the body is run again. Its result is right.

**Cause,** by reading. A discovery gives the turn back, whatever `Reads::Locked` says.

**Proposed fix,** not tried. Keep a locked turn while it is extended, as after a lost run. Two such bodies could wait for each other, so one would still have to give way.

**Test.** `locked_reads_stay_locked_while_the_body_discovers_another_key` in `crates/sim/tests/open_bugs.rs`.
