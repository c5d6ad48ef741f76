# 128. A paused node forces a start long after it was told to

**Status:** fixed

**Found by.** A search for the siblings of [bug 127](127-late-step-of-a-restore.md), at 77618138.

**How it showed.** In a test, a node took `force-start` and was paused for a minute. When it woke it forced a start alone, though the operator might have brought the others back by then. `write-off`, `add`, `remove` and `upgrade` take the same way. It was tried on real processes only later.

**Cause.** A command lapses after 16 s, but by a clock that stands still in a pause. And the HTTP port acted on a request however long ago it had been sent.

**Fix.** A command lapses by the driver's time. The port refuses a signed request that it has not read within 10 s of its challenge, plus 1 s for each 10 kB.

**Test.** `an_order_to_force_a_start_lapses_while_its_node_is_paused` in `crates/core/src/views/tests/cold_start.rs`, and `a_request_that_the_node_reads_long_after_its_challenge_is_refused` in `crates/harbor/src/http/server/mod.rs`. Each fails without its half.

**Review.** A tester tried it on real processes. A paused `force-start` lapsed in 20 of 20 tries, where a2ed5d7 served old data. No sound restore, backup or `remove` was refused as late, down to 20 kB/s. This bounds the delay, and does not take an order back: one may act for about 26 s after it was sent. Only read: the bound does not hold if the pause begins in the instant between the port's check and the core's taking the command, or if the machine's monotonic clock stops too.

**Cost.** A command that a program gave just before its node was paused is lost, and must be repeated, as the library's documentation already says.
