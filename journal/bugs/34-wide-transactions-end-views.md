# 34. Many wide transactions end view after view, and clients are refused

**Status:** fixed

**How it showed.** 300 clients each sent one `MSET` of 10,000 keys to three nodes. In 70 s, 19 views ended, 8 commands committed, and 100 were refused.

**Cause.** Every limit counted requests, and none counted objects. So one poll worked on millions, and the node answered no heartbeat meanwhile. In the next view every member asked for all of them again at once.

**Fix.** Each part has a *quota* of 8,192 objects in one poll, give or take one request (`quota.rs`). The parts are the member's asking, the hub's letting in, the hub's turns, and each vertex's messages and releases. The rest waits for the next poll, which follows at once.
A request for more than 64 objects is *wide*. Wide ones also have a window of 32,768 objects at their member (`admission/asking.rs`) and another at their hub (`admission/queue.rs`). That bounds what can come back at once. Narrow ones pass them at both.
A batch may so leave the ring over several polls, and its requests age meanwhile. Random runs found that one could otherwise wait behind its own precedence for ever.
A member no longer counts each object of a wide transaction for its shares. Evictions go a quota at a time, and the parts of a table no longer all grow in the same poll.

**Test.** The first three in `crates/sim/tests/wide.rs`. Without the fix one poll works on 49,000 to 288,000 objects. The simulator counts the objects that each poll works on, and fails any run at 200,000. One random seed in eleven has a window of 16 objects.
The first reproduction no longer shows: all 300 committed in one view, and no step of a loop took 100 ms of processor time. An earlier run, before the tables' growth was spread, had three view changes on an overloaded machine.

**Cost.** A wide transaction may wait for others of its node or cell that share no object with it: four of the widest fill a member's window until they are acknowledged, or their turns are revoked.
A wide request that must wait loses its reservations. Requests under the priority token wait for no quota or window until they reach the root. No format changes.
