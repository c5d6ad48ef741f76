# What we assume of others

**Decision.** Where the code rests on how a client, a kernel or a container behaves, we check that against its source, and run it. A rule that holds only for those that we happened to try is replaced.

## The problem
Our tests use one TLS library, one kind of container, and a network that loses nothing. So they share the code's assumptions. A reader set those beside the sources of the JDK, Linux, LXC, Lua and Redis 7.0.15.

## Wrong, and mended
| We assumed | But | |
|---|---|---|
| A close under TLS adds 24 bytes at most | Java's adds 80 | [2110](bugs/2110-java-close-passes-for-a-request.md) |
| What the kernel has sent will arrive | It may have to be sent again | [2111](bugs/2111-last-reply-is-lost-with-its-packet.md) |
| A boot id and a device name a file system | Containers, subvolumes and datasets have their own | [2112](bugs/2112-containers-with-own-boot-ids-count-the-same-space.md) |
| Every file system states its size | ramfs does not | [2113](bugs/2113-file-system-of-no-size-is-refused.md) |

## Jedis times out after 2 s
A long turn lasts 4.5 s, [since stock clients time out at 5 s](bugs/1750-write-behind-long-turns-counts-twice.md). Jedis does at 2 s, so one long turn outlasts it. That is safe, for its write is withdrawn.
What matters is that no turn runs out *just as* a client does, and 4.5 s is no multiple of 2, 3 or 5. A turn of under 2 s would fail the slow loops that it is for, so it stays.

On three processes of a busy machine, writers that never paused sent `INCR`, closed after 2 s without a reply, and sent it again. Each had a `WATCH` loop on its key. These are two runs of 45 s.

| The loop | Timeouts | Counted twice |
|---|--:|--:|
| Overruns its long turn | 24 | 0 |
| Thinks for 3 s | 21 | 0 |
| Writes another key that is held, so its turn may use up the 2 s that it has for that | 74 | 0 |
| Thinks for just 2 s | 33 | 1 |

We had expected the third row to count twice, and were ready to move that limit. In the last row the loop itself ends its turn as the writer gives up. That is [the write that is committing just then](bugs/1553-retry-without-a-token.md), and no length of turn changes it. [A second reader timed it](second-reading-of-the-last-fixes.md#the-timeout-that-counted-twice).

## Needs nothing
| Found | Why |
|---|---|
| In a pattern such as `[z-\xff]`, Redis on x86 orders bytes over 127 first. 9 of 8,000 patterns with such bytes differ | That comes of C's signed `char`, and Redis promises no such order. Harbor orders bytes as it does everywhere |
| `ZRANDMEMBER` of a whole small set is shuffled, and in Redis is not | Redis promises no order |
| `string.byte` and `cmsgpack` take a few more values than in Redis | Every script that works there works here |
| Lua allows its hook to be set asynchronously, but does not speak of threads | By reading, the race can lose one tick, and the next stops the script |
| A container's boot id also names the clock of [a stamp](../crates/harbor/src/api/stamp.rs) | By reading, its restart then looks like a reboot, so a token is remembered for longer, and never for less |
| The launcher tells its processes by the boot id | A container's processes end when its id changes |

Found to agree: a directory's `fsync` commits ext4's whole journal, and a step multiplier of 0 makes Lua collect in whole cycles, both by reading. XFS and ZFS were not run.
