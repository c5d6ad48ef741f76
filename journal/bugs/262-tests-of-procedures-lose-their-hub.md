# 262. A test of procedures fails now and then, when its hub moves

**Status:** fixed

**Found by.** CI, at 6c73e848.

**How it showed.** `procedures_that_hang_at_the_hub_take_only_a_few_of_its_threads` waited a minute for the hub to run a call, and failed with "it never happened".
On a busy machine it failed in one of four runs of the whole program of tests. In a process of its own it failed in none of 600, of which 200 were also frozen at random.

**Cause.** In the run that was traced, the hub had been taken for lost just as a third procedure hung there, and another node was the hub. Every call committed, but the test went on watching the old hub. CI's own log does not say whether its hub moved.
A body that hangs makes its node start a thread, and the event loop waits for that. The 135 tests shared one process, and so one lock on its memory map. A probe among them took up to 571 ms to start a thread, though none of its sleeps was 100 ms late.
That is longer than `suspect_after`. A node that stands still for so long is meant to lose its roles, so the test was wrong to count on its hub in such a process.

**Fix.** The six tests that need their hub to stay each run in a process of their own (`alone` in `crates/harbor/tests/library/main.rs`). Their steps, limits and timeouts are as they were, so they still fail if hung procedures cost the hub its role.
Harbor is unchanged. A thread to start threads would not be enough, since an allocation on the loop may wait for the same lock.

**Test.** Those six, in `crates/harbor/tests/library/procedures.rs`.

**Review.** A second reader got CI's very failure by delaying the takeover of the loop, and found no other way for a hub to stop running calls for good. The tests fail if the bound on threads is removed or raised by one, if the takeover is 600 ms late, and if the hub runs nothing.
That reader found that each process drew its own addresses, which would have clashed in one run of 300. The parent now hands them out. The tests can still fail if the machine stops the hub alone for over 400 ms, which happened in none of 197 traced runs at a load of 200.

**Cost.** None.
