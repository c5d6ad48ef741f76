# 65. A pop sleeps beside an item, on a node that has lost its hub

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A node lost its link to its hub and nothing else. Its `BLPOP` was neither woken nor failed in 72 s, and the node stayed `up`.

**Cause.** A member whose transactions all sleep sent its hub nothing, and ran its lease down only while it heard no leader.

**Fix.** A node with waiters has a heartbeat with its hub, on the control lane (`member/heartbeat.rs`). The hub answers only a member that is attached, so a dead data lane shows too, once a wake-up has gone unanswered. From the third ping with no answer the lease runs, as for an open transaction. The node then gets another hub (bug 83), or fails its waiters with `Unavailable`.

**Test.** `a_waiter_whose_node_has_lost_its_hub_is_woken_or_told` in `crates/sim/tests/waiting.rs`. Without the fix "it sleeps beside an item". Two tests beside it hold up one lane each. The first reproduction no longer shows: the pop has its item after 7 s.
`trap_60_a_waiter_is_fenced_and_the_news_is_lost` needed this bug to show its planted one. It now tells the same story in format 27, with and without the planted bug, and in the newest format without.

**Review.** Only read: the heartbeat, a hub that has fenced its member, a paused member, and format 27. Nothing was found. A node with waiters now sends a ping that one without does not, which the count of an idle waiter's messages leaves out.

**Cost.** Two new messages, `PingHub` and `IsAttached`, in format 28: the fix works only from that format on. A node that has any waiters, however many, exchanges one pair with its hub every 1.2 s, and so opens a control link to it. Like other heartbeats, they are not in the counters of messages.
