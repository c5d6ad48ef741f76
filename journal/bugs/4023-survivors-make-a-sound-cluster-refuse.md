# 4023. Members that run on make a sound cluster refuse its cold start

**Status:** fixed

**Found by.** A tester of this round's fixes to stores and placement, on real processes. The fix of 3022 had brought it in, and no release had it.

**How it showed.** Of seven nodes with stores, the hub and three others were killed, and those three were emptied. When all were up again, the cluster said that ten epochs could not be rebuilt, until the survivors were restarted.

**Cause.** The cold start held the hub's note of what was durable against the packs that each member had listed. One that runs on lists them only every 112 epochs, and as it seals.

**Fix.** A process that has had a seat in that view is no witness against it. It has watched its store itself, and the recovery counts what it has. No cost.

**Test.** `bug_4023_members_that_run_on_through_a_cold_start_do_not_pass_for_stores_that_were_put_back` in `crates/sim/tests/log/belief.rs`.
