# 73. Some workloads wait for over 12 s, or never drain their backlog

**Status:** open

**How it showed.** The long audit fails its limit of 12 s on findings 1 to 5 of [its journal](../audit.md): many members that turn slow at once, undeclared bodies on hot keys, and faults between distant sites. `harbor sim --stability` failed 23 draws of 300.

**Cause.** Not one. [The draws](../stability.md) have four causes, most of them undeclared bodies on objects that are half busy. Given time, every such transaction that was traced did commit, within the bound on retries.

**Tried.** Bugs 57 to 64 and 66 ended the starvation that was known. Four of the failing draws were run again afterwards (20057, 20112, 20124 and 20141), and all four still fail. The audit's five cases have not been run again with their own seeds.

**Test.** `undeclared_bodies_drain_their_backlog` in `crates/sim/tests/stability.rs`, expected to fail. The audit's cases have no test in CI.

**Cost.** None.

**Known issue.** After a stall or an overload, bodies that do not declare their hot keys may drain their backlog slowly or not at all, and slow members can hold healthy ones up for over 12 s. Declare hot keys, and set deadlines.
