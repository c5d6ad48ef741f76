# 100. A random run of 600 nodes has no verdict

**Status:** open

**How it showed.** `harbor sim --seeds 555084059..555084060` was stopped after 20 minutes of processor time.

**Cause.** Not known. The seed draws 600 nodes, the rival scheduler `naive`, and checks at every step. A run's time is bounded only in simulated seconds.

**Tried.** We gave 86b2857 85 minutes of processor time, and bc54ff3 22. Neither ended. Both were then waiting for the cluster to settle once the faults had stopped, so a hang is not ruled out. The seed has stand-ins and Redis clients, so [107](107-simulator-cancels-at-the-wrong-twin.md) might explain it; it has not been run since that fix. Next, do that, print the open transactions as it goes, and give every run a budget of steps.

**Test.** None yet: the only known case runs for longer than CI may.

**Cost.** None.

**Known issue.** One seed of the simulator, with 600 nodes and a rival scheduler, does not end in over an hour. It may be slow or stuck. It concerns only those who run `harbor sim`, unless it proves to be a hang.
