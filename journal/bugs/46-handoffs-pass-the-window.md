# 46. Handoffs pass by the window: 8 MB of data takes 2.8 GB

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** 300 readers queued behind a writer that made eight values large. Their node grew to 2.8 GB, and a bystander waited 14 s.

**Cause.** A turn was charged to its member's window for the values that the hub had at the grant. Those that came by handoff were the writer's new ones, of any size, and each reader was sent them twice.

**Fix.** One turn hands off 64 KiB at most. The hub supplies the rest, and first weighs the follower again (`hub/turns/handoffs.rs`). If that no longer fits in the window, or in the limit on reads, its grant is void, and it is offered again like any other.

**Test.** `readers_behind_a_writer_of_large_values_keep_to_their_members_window` in `crates/sim/tests/large_values.rs`. Without the fix every reader is sent every value at once. The first reproduction no longer shows: the node's peak was 180 MB.

**Review.** A second reader read the voiding of grants, and of their followers, and found no fault. With 300 readers and writers of the same 60 MB on real nodes, no node's peak passed 520 MB.

**Cost.** A contended value of over 64 KiB goes from member to member by way of the hub. No format changes.
