# 1061. A leader's stalls hide a follower's pause from it

**Status:** fixed

**Found by.** A tester of the Redis gate, by reading, at d8bfe62d.

**How it showed.** After 20 short stalls of the leader, a follower's machine was paused with its clock. It then ran eight requests that their clients had given up and sent elsewhere.

**Cause.** The fix of 836 compared the follower's clock with the heartbeat's stamp. That is by a clock which leaves out the leader's own stalls, so each hid as much of a later pause.

**Fix.** A heartbeat also carries the driver's clock.

**Test.** `a_follower_learns_that_its_clock_stood_still_however_often_the_leader_has_stalled`.

**Cost.** A few bytes in each heartbeat.
