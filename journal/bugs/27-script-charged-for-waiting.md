# 27. A script fails because it waited for a large collection

**Status:** fixed

**Found by.** A reader of the Redis layer, and a reader of access control and input, at 86b2857.

**How it showed.** Between distant sites, a script of 60 `HINCRBY`s on one large hash got "ran past its time limit". Its token then kept that error.

**Cause.** The script's second went by the wall clock. Waits for keys were taken off, but waits for the parts of a collection were not.

**Fix.** A script is charged its run's processor time, as in [bug 28](28-time-limits-count-load.md). So no wait can count, and none has to be taken off. A script that truly overruns still uses its token up, as one that raises an error does.

**Test.** `a_script_is_not_charged_while_it_waits_for_the_parts_of_a_collection` in `crates/redis/tests/redis/script_time.rs`. Without the fix it gets that error. Neither reproduction shows any more.

**Review.** Read, and its test run. A script's only clock is its run's stopwatch, which stands during every step. Nothing was found.

**Cost.** Each script reads its thread's processor clock, which is a system call.
