# 1010. A blocking pop in a pipeline deadlocks a node's full buffers

**Status:** fixed

**Found by.** A tester of clients' buffers, at 370d2925.

**How it showed.** Of 100 clients with large pipelines, 97 or more hung for good.

**Cause.** The pop waited for room for its reply without knowing that its connection had the pass. Those who had the room waited for the pass.

**Fix.** Like any command, a pop keeps the pass and needs no room, until it goes to sleep. If it wakes to find no room, it starts over and asks about the pass again.

**Test.** `the_holder_of_the_pass_does_not_wait_for_room_for_its_reply`.

**Cost.** None.
