# 4207. After the loss of many machines, the majority gives up much of its load

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** At the main job's rate, [five of twelve machines lost power](../twelve-machines.md#power-cuts). The rest committed under 25,000 a second for 16 s, and gave up 1.7 million transactions. Some of their nodes served only after 6 to 18 s. [A site that was cut off](../twelve-machines.md#a-site-that-is-cut-off) for 5 s cost 11 to 22% of a run. Every history verified.

**Cause.** [Known in part](../twelve-machines.md#still-weak). With a bare majority k falls to 24, so each survivor stores far more. We suppose that the late nodes waited for rebuilds. As a partition ends, a probe may find links dead that are only coming back, which costs two views. A node that has missed a view takes it for a restore's, and its waiting transactions then need two turns each. [3200](3200-backlog-loses-its-deadlines.md) may add to it.

**Proposed fix,** not tried. Give links time to come back before a probe condemns them, and let views say whether a marker may exist, as for [4112](4112-new-guest-waits-for-the-markers-shard.md). For the rate we have no proposal.

**Test.** None. It needs 600 nodes on twelve machines.
