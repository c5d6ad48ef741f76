# 691. A joiner that already serves calls itself behind again

**Status:** fixed

**Found by.** A random run: seed 40003 of `--resizing`, just after the fix of [bug 690](690-successor-is-caught-up-too-soon.md).

**How it showed.** "Node 3 answers before it has caught up". No answer was wrong.

**Cause.** A node joined, and before the checkpoint a dead member was replaced. The oldest epochs were then a disk short, and both newcomers took that for their own debt. The first had been serving, and went on.

**Fix.** A running node owes only for the change by which it joins. And no joiner is caught up before a recovery point names it.

**Test.** `bug_691_a_joiner_that_serves_stays_caught_up_when_a_dead_member_is_replaced` in `crates/sim/tests/log/resizing.rs`.

**Cost.** None.
