# 790. Simulated scripts read the machine's clocks

**Status:** fixed

**How it showed.** On a starved machine, `losing_a_run_to_the_clock_does_not_lead_to_the_priority_token` once had over 4 retries in its last case.

**Cause.** A dry run may begin only within 10 ms of a script's start, and the machine's clock measured that, in the simulator too. Skipping the first two dry runs by hand gives 5 retries every time, which is [bug 791](791-barely-enough-lead-costs-retries.md). Stopping the process at random did not hit both in 14 runs.

The limits on a script's and a dry run's processor time were real as well. `TIME` ran on by the machine's clock, and showed the real date if that was later than the simulated one, which is 15 January 2027.

**Fix.** A job whose `Clock` is simulated goes by none of these (`Keyspace::machine_time`). Computing takes no time, and `TIME` moves by at least 50 µs at each call, so a script that works or waits by it still ends. A real node behaves as before.

**Test.** `computing_takes_no_simulated_time` in `crates/sim/src/random/redis/expiry.rs`.

**Cost.** The simulator never skips a dry run for lateness, and would not stop an endless script.
