# 573. The nearest cell takes every item of a queue

**Status:** fixed

**Found by.** Reading the promises, which admitted it.

**How it showed.** While the cell of the pusher had a waiter, those of other cells got nothing.

**Cause.** That hub wakes its waiter as the push commits. The others must first fetch the object again.

**Fix.** A hub that is passed over claims the object, and the others [yield once](../waiting.md#fairness-between-cells).

**Test.** `no_cell_goes_without_while_the_pushers_own_has_waiters` in `crates/sim/tests/waiting.rs`. It also plants the bug, and sees no far waiter served.
