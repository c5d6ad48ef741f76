# 1315. A lone node does not notice a pause in which its clock stood still

**Status:** open

**Found by.** The author of the fix of [836](836-paused-node-runs-abandoned-requests.md), by reading.

**How it shows.** The machine of a cluster of one is paused. Redis clients time out, hang up and try again. When it goes on, it runs every try.

**Cause.** A pause shows in the monotonic clock or in what other nodes say, and here in neither. The clients pass for those that send and close.

**Proposed fix,** not tried. Take a step of the wall clock for a pause. That helps only where the clock is put right before the requests are read.

**Test.** None. It was only read, and has not been seen.

**Seen on real processes** by a tester of the Redis gate, as its 1064, on the leader of a cluster of two: eight abandoned `INCR`s of eight counted twice. A leader learns of its pause only by being replaced, and its follower has no majority.
