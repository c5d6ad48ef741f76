# 181. A restore over a slow link cannot end

**Status:** fixed

**Found by.** A tester of the fixes for the operator's tools, at 25aef0bf.

**How it showed.** Over a link of 600 kB/s, a restore of 30 MB failed with "no answer in 20s", and left the cluster refusing clients.

**Cause.** Sixteen writes of a megabyte share the link. Each had 20 s, so all ran out of time together, and all began again.

**Fix.** The time for a write doubles whenever it runs out, until it is 1 s for each 10 kB.

**Test.** `a_write_is_given_the_time_that_a_slow_link_needs` in `crates/harbor/src/http/backup/restore.rs`, which fails if a write's time does not grow. The tester's script holds.

**Review.** A tester restored 20 MB at 600, 400 and 300 kB/s. At 200 kB/s it still failed, in 2 of 2 runs, with "no node is serving". That is [bug 188](188-restore-crowds-a-slow-link.md).

**Cost.** What was sent in a try that ran out of time is sent again. A restore gives up on nodes that take a write and never answer after five minutes, not one.
