# 100. A random run of 600 nodes has no verdict

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** `harbor sim --seeds 555084059..555084060` was stopped after 20 minutes of processor time, and later after 85.

**Cause.** It was slow, and not stuck. The seed draws 600 nodes and the rival scheduler `naive`, which promises no bound. We printed its open transactions as it went.
Some 2,200 were left, and one committed every 12 simulated seconds. That is what `naive` does on one object: all run, one wins, and all the rest run again. To drain so would take some ten hours of processor time.
The simulator waited for as long as the backlog shrank at all.

**Fix.** If more than 200 transactions outlast two deadlines of 120 s under `naive`, and got fewer during the second, the simulator has them finish under `window` (`random/trial.rs`). That differs only in what follows a lost check.
Each must still be answered, and every check is made as before. Harbor itself is unchanged.

**Test.** `a_storm_under_the_naive_scheduler_gets_a_verdict` in `crates/sim/src/random/trial.rs`. Without the fix it takes 417 simulated seconds, where it may take 360.
The seed now passes, in 7.5 minutes of processor time, which is too long for CI. None of CI's 90 seeds with `naive` has such a backlog, so they run as before.

**Review.** Read, and its test run. The cause fits the code: the two schedulers differ only in `rivals::after_conflict`, and `naive` has every loser run again at once.
The first fix was **less strict**. It changed schedulers after one deadline, before any progress had been asked for, so a great backlog that was truly stuck under `naive` would have passed. It now waits for the second, at which that fails as before.
The seed was run again, and passes. But other fixes have shifted its fate: it now ends after 45 simulated seconds, so only the test reaches this fix.
A third reader read that repair, and found nothing. The test fails without the fix, and with the first one too.

**Cost.** In such a run, the rest of the run is under `window`. The seed was never run to its end under `naive` alone.
