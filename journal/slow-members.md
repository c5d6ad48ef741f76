# Slow members: rests and visits

**Decision.** One rule at the root replaced the hubs' throttle. A member is slow if its last two round trips to its hub each took over 30 ms (more between distant sites, and [under load](cliff.md#load-is-taken-for-slowness)).
If its request would meet anybody, it *rests*. Now and then all resting requests have a *visit*: those that can run within one round trip are admitted, the oldest first, and the others rest on.

Visits are at least 8 round trips apart. Within that, each member should have one every 32 round trips, or every 3 s. A hub does three small things for this:
it takes back a turn that was admitted before it knew the link for slow, it tells the root when a link has recovered, and it holds a visit's first grant until the others' objects have come.

The code is `crates/core/src/directory/scheduler/resting.rs` and `hub/turns/slow_members.rs`. Figures are from the simulator, unless they say otherwise.

## The problem
A turn at a slow member keeps its objects for a round trip, and turns that wait for each other add theirs up. [The throttle](push-back.md#members-on-slow-links) looked for the jam that follows, and then shut slow members out for 2 s.
It had a second test for slowness, a sign of a jam, an exception for each period, and another for old transactions. The ring had a rest of its own besides.
Still about 2 of 40 seeds of `slow_minority.rs` had a wait of over 9 s, and a slow member's share grew with its hub's window.

## The options
The crowd of `slow_minority.rs` on 15 nodes, with two episodes: the longest wait of a quick node in each of 6 to 12 seeds, and all commits.

| | Waits, s | Commits, thousands |
|---|---|--:|
| The throttle | 2.6 to 4.5 | 36 |
| Only the ring's rest | 9.0 to 15.9 | 8 |
| That, and a slow turn that has waited half its round trip gives way | 9.0 to 11.7 | 9 |
| That, and any request that meets somebody rests | 8.7 to 12.2 | 11 |
| Visits of one round trip, 4 apart | 3.4 to 8.5 | 22 |
| That, and a newcomer rests behind those who rest for its object | 2.6 to 9.0 | 31 |
| **That, and 8 apart** | 2.6 to 4.8 | 42 |

**A wrong guess:** that the chains of slow turns could be cut at the hub. Turns that gave way there formed the same chain at the root, each parked until the last had ended. A visit has to be one moment, for all cells.

Three more things were needed.
- **A link may recover and turn slow again.** The requests that were woken in between counted as quick at the root and as slow at the hub, so nobody stopped them: a wait of 15 s. The hub now counts them as quick too.
- **Recovery must also reach requests that wait for reservations.** They would go on to rest with nobody to wake them. We found that by reading, after pipelined pushes onto one list had stood still on an overfull machine. We have not shown that it was the cause.
- **A visit took two round trips.** Its first turn was over before the hub had ordered its handoff. Held back for a sixteenth of a round trip, it takes one.

## Where it stands
| | Before | Now |
|---|---|---|
| `slow_minority.rs`, three episodes: the longest wait of a quick node | Over 9 s in about 2 of 40 seeds | 6.8 s at worst in 40 fresh runs, before the last two of those changes |
| A link turns slow under a hot object (`isolation.rs`): the longest wait; held up over 100 ms | 342 ms; 14.0%, and 15.8% with four times the window | 337 ms; 9.6%. Four times the window made no difference |
| `limp`'s two slow members, four seeds: the berth's other users; the cold stream | 188 to 340 ms; 378 to 623 | 196 to 384 ms; 415 to 455 |
| The audit's crawl, on 15 real processes (a busy 32-core EPYC) | 7.9, 11.8, 9.8 s | 8.8, 8.5 s |

**What is left.** `limp`'s 0.5 s is not a bound. A cold request may meet three slow turns one after another, each on an object that was idle when it began. Letting only hot requests step aside changed nothing.
Many slow members that want one object take turns, one a visit, and so may miss deadlines that they met before. A request whose caller has given up [is withdrawn](bugs/120-visits-for-those-who-gave-up.md).
