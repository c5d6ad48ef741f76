# 834. One wrong wall clock fails others' `EXEC`s, forgets scripts, and leaves placeholders

**Status:** fixed

**Found by.** A tester of clocks, at 370d2925.

**How it shows.** With one node three days ahead, another's client got nil from an `EXEC` that had no rival, and `NOSCRIPT` seconds after its `EVAL`. A node that was a year ahead left 60,000 placeholders of `WATCH`. They kept an empty cluster of 4 MB full after its clock was put right.

**Cause.** `Keyspace::watch` and `script::remember` give these internal keys an expiry by the writer's wall clock, and every node judges it by its own.

**Fix.** They [age as receipts do](../ageing.md), by the sweeper's tally, and no clock expires them. The sweeper also dates those that a fast clock left under 370d2925.

**Test.** `anothers_wrong_clock_fails_no_exec`, `a_wrong_clock_leaves_no_lasting_placeholder` and `anothers_wrong_clock_forgets_no_script` in `crates/redis/tests/redis/clocks.rs`.
