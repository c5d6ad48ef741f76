# 1071. One reading script on a cache stops the writers of its keys

**Status:** fixed

**Found by.** A tester of [the rule of one time](../one-time.md), which had caused it. No release had it.

**How it showed.** A script read 5,000 undeclared keys with lifetimes. It took 11 to 23 s, where it had taken 0.1 s. Their writers waited as long, and a lease that was renewed in time ran out.

**Cause.** Each expired key was verified before the script went on. That took the run out of its snapshot, and from its fourth retry each further key was a turn on all the earlier ones. No lull began, since only a run's own moment counted losses.

**Fix.** A Redis job can show nothing before it has committed, and the deletion is among its writes. So that commit verifies the expiry, and the job does not pause (`Tx::unexpired`). It finds all its keys in one snapshot, and takes one turn.
A lull for Redis was not tried: it begins only after two lost runs, and may hush every writer.

**Test.** `a_script_that_reads_a_cache_does_not_hold_up_the_renewal_of_a_lease` in `crates/sim/src/random/redis/expired_keys.rs`. A renewal took 4.1 s before, and 8 ms now. The tester's script takes 0.06 to 0.17 s.

**Cost.** As in 370d2925, a script's run that is thrown away may have found a renewed key missing. A script has no way to tell anyone. The library's bodies have, and still verify first.
