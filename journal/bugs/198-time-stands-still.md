# 198. If the clock steps back during a script, `TIME` stands still

**Status:** fixed

**Found by.** A tester of the clients, at 9458b94e, in a run of the audit.

**How it showed.** A script that waited for `TIME` to advance ran past its time limit, when its node's clock was set back. The audit has such a script, so it could fail now and then.

**Cause.** Since [bug 129](129-time-of-a-transaction-that-waits.md), `TIME` is never behind the job's time. After a step back, it stayed at that.

**Fix.** Within a job it is also never behind the job's beginning, plus what the monotonic clock has measured since (`keyspace/time.rs`).

**Test.** `time_runs_on_in_a_script_though_the_clock_steps_back` in `crates/cli/tests/operate/clocks.rs` fails without the fix. The tester's script holds.

**Review.** A tester ran the first script on the fix, and it held.

**Cost.** None. After such a step, `TIME` advances by whole milliseconds for the rest of that job.
