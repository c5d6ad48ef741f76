# 353. On a starved machine, sound members are taken for slow

**Status:** fixed

**Found by.** The same runs as [bug 351](351-counting-spreads.md). 86b2857 has the same rule.

**How it showed.** One request in a hundred rested, though no link was slow.

**Cause.** A member was slow if its round trips took over 30 ms, however long its neighbours' took. Each such member's turns are counted, and others are parked behind them.

**Fix.** It must also take six times as long as the median of its cell's quick members, or over 100 ms. [The journal](../cliff.md#load-is-taken-for-slowness) has the figures.

**Test.** `crates/sim/tests/slow_cells.rs`. Its first test fails without the fix. The others show who must still rest.

**Cost.** In a cell whose usual round trip is over 5 ms, a link that is really slow, by up to 100 ms, may go unnoticed.
