# 3163. An idle subscriber is closed for messages that nobody listens to

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** Another connection had 10,000 patterns, and 80 MB were published that matched none. Every subscriber of the node was closed.

**Cause.** The relay tried every pattern on every message. It fell 32 MiB behind, and so missed messages for all.

**Fix.** Patterns are filed by their literal beginnings, so a message meets only those that begin as its channel does. The relay finds the connections that have one, and each of those tries its own, a little at a time. A connection whose patterns are slow now falls behind alone.

**Test.** `bug_3163_a_connection_whose_patterns_are_slow_falls_behind_alone` in `crates/redis/tests/redis/channels.rs`.
