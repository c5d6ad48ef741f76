# 65. A pop sleeps beside an item, on a node that has lost its hub

**Status:** open

**How it showed.** A node lost its link to its hub and nothing else. Its `BLPOP` was neither woken nor failed in 72 s, and the node stayed `up`.

**Cause.** A member whose transactions all sleep sends its hub nothing, and runs its lease down only while it hears no leader.

**Tried.** Nothing yet. A member with waiters must hear its hub now and then. But an idle waiter is promised to cost no message, and a test holds us to that. So the news should ride on the leader's heartbeats, or on a probe that is the node's own. It belongs with bug 83, in which the same member is refused for good.

**Test.** `a_waiter_whose_node_has_lost_its_hub_is_woken_or_told` in `crates/sim/tests/waiting.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a node loses only the link to its hub, and has no other work, its blocking pops and waiters sleep until the link is mended. Give them a timeout.
