# 901. `lock_reads` lets its keys go when the body discovers another

**Status:** open

**Found by.** A tester of earlier leads.

**How it shows.** A body locks one key, and then reads another that it has not declared. A write to the first is acknowledged in mid-body, and the body is run again. Its result is right.

**Cause,** by reading. A discovery gives the turn back, whatever `Reads::Locked` says.

**Tried.** Such a body now has its turn [extended](../extensions.md) from its first run on, which mends the case that was reported.
It still gives its keys up if the new key is in use or late, if it had its own from the cache, or if its hub has stopped granting extensions. It cannot simply wait: two such bodies could wait for each other.
A snapshot of the new key would wait for nobody, but the core has no run that is half in a turn and half on a snapshot.

**Test.** `locked_reads_stay_locked_while_the_body_discovers_another_key` in `crates/sim/tests/open_bugs.rs` passes. `locked_reads_stay_locked_while_the_body_discovers_a_key_that_is_in_use` is expected to fail.
