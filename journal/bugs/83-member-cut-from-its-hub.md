# 83. One dead link to its hub, and a member refuses everything for good

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** Of five nodes, a plain member lost its link to its hub, and no other. It refused every transaction, and no view changed.

**Cause.** Only role holders complained of links in a live view, so the leader never took a connectivity probe.

**Fix.** A member whose transactions wait, and whose hub has been silent for three timeouts, tells the leader. That takes a probe which includes the member, at most once in 2 s. If the link is dead, the next view gives roles only to nodes that reach everybody. The word of one member ends no view by itself.

**Test.** `a_member_that_is_cut_from_its_hub_alone_gets_another` in `crates/sim/tests/health.rs`, on 5 and 100 nodes. Without the fix it gets `Unavailable`. The first reproduction no longer shows.

**Review.** Only read: a complaint counts only in its own live view, and the complainants and probes are bounded. Nothing was found.

**Cost.** A new message, `HubIsSilent`, in format 28: the fix works only from that format on. Such a link now costs everybody a view change.
