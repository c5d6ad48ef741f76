# 4024. A restart of the only preferred node spreads all data onto it

**Status:** fixed

**Found by.** A tester of this round's fixes to stores and placement, on real processes. It is what the fix of 3036 had left.

**How it showed.** Seven nodes at three sites had one preferred. While it was away the data spread. Once it was back it held everything, at twice the limit, and new keys were refused for good.

**Cause.** With no preferred node up, the ring was all members, and afterwards that node alone. Nothing held a ring of preferred nodes against the limit.

**Fix.** A preference counts while its node is down. And preferred nodes that cannot hold the data under the limit give way to all members. Three or more still fill up and refuse: that is bug 4027. Data that hovers at that size moves to and fro. With no limit, a new leader that has never heard the preferred node can still spread the data, which that node then gets.

**Test.** `bug_4024_data_goes_to_preferred_nodes_alone_only_if_it_fits_there` in `crates/core/src/views/tests/spreading.rs`.
