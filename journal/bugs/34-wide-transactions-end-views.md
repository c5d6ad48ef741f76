# 34. Many wide transactions end view after view, and clients are refused

**Status:** fixed

**Found by.** A reader of the queues, and a reader of access control and input, at 86b2857.

**How it showed.** 300 clients each sent one `MSET` of 10,000 keys to three nodes. In 70 s, 19 views ended, 8 commands committed, and 100 were refused.

**Cause.** Every limit counted requests, and none counted objects. So one poll worked on millions, and the node answered no heartbeat meanwhile. In the next view every member asked for all of them again at once.

**Fix.** Each part has a *quota* of 8,192 objects in one poll, give or take one request (`quota.rs`). The parts are the member's asking, the hub's letting in, the hub's turns, and each vertex's messages and releases. The rest waits for the next poll, which follows at once.
A request for more than 64 objects is *wide*. Wide ones also have a window of 32,768 objects at their member (`admission/asking.rs`) and another at their hub (`admission/queue.rs`). That bounds what can come back at once. Narrow ones pass them at both.
A batch may so leave the ring over several polls, and its requests age meanwhile. Random runs found that one could otherwise wait behind its own precedence for ever.
A member no longer counts each object of a wide transaction for its shares. Evictions go a quota at a time, and the parts of a table no longer all grow in the same poll.

**Test.** The first three in `crates/sim/tests/wide.rs`. Without the fix one poll works on 49,000 to 288,000 objects. The simulator counts the objects that each poll works on, and fails any run at 200,000. One random seed in eleven has a window of 16 objects.
`a_request_keeps_its_seniority_though_its_batch_leaves_over_several_polls` in `crates/core/src/directory/scheduler/ring.rs` fails without the ageing.
The first reproduction no longer shows: all 300 committed in one view, and no step of a loop took 100 ms of processor time. An earlier run, before the tables' growth was spread, had three view changes on an overloaded machine.

**Review.** A second reader found a new bug. A hub's wide requests waited in one queue, by age. So behind six slow members' backlogs, a healthy member's transaction on 65 objects of its own waited 35 to 67 s in the simulator.
The members now take turns there (`admission/member_queues.rs`), and it waits 1 to 3 s. `a_wide_transaction_does_not_wait_for_the_whole_backlog_of_slow_members`, in `starvation.rs`, is one of the stories that showed it.
These were run and held: wide transactions that queue for the token at a view change, 60 wide waiters woken by a write and by a new view (both now in `wide.rs`), eight stuck bodies of 10,000 objects, wide and narrow crowds on the same objects, and 63 random seeds with the small window. The callers of `Gate::release` were only read.

**Cost.** A wide transaction may wait for others of its node or cell that share no object with it: it waits behind all older wide ones of its node, and for one of each other member. Four of the widest fill a member's window until they are acknowledged, or their turns are revoked.
A wide request that must wait loses its reservations. Requests under the priority token wait for no quota or window until they reach the root. No format changes.
