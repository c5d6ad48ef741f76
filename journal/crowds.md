# Crowds: a storm finds its objects in a snapshot

**Decision.** Bodies that declare nothing, and begin by fetching one object for writing, are a *crowd* if four are at one member. So are three in one cell, once their turns are contended.
They find their objects in a [kept snapshot](reading-on.md), and then take one turn on them all. The code is `member/crowds.rs` and `hub/crowds.rs`.

## The problem
In a storm somebody always writes the berth between two turns of another. So a body lost a run for each further object, unless nobody else wanted that: [bug 71](bugs/71-storm-has-more-aborts-than-commits.md).
A run in a snapshot is lost too, but only once, however many objects it finds. The next has them all, and such turns follow each other by handoff.

It must enter the snapshot before it has read anything, or it would lose one run on the way in and one on the way out. So a body that already has its turn gives that back unread.
But a body with one object loses nothing in a turn. So the first of a crowd goes ahead as a *scout*, and the rest wait to see whether it needs more. A member remembers the objects that were enough.

## Options
3,000 simulated bodies on a berth, one of 50 cranes and one of 37 trucks. Aborts, and the time until all had committed. Sites are 4 ms apart.

| | Before | Four at one member | And the two rules below |
|---|--:|--:|--:|
| From 24 nodes in one site | 5,345; 1.2 s | 2,999; 0.18 s | |
| From 24 nodes in three sites | 5,224; 2.6 s | 2,999; 0.25 s | |
| The same with no truck | 2,999; 0.25 s | 2,999; 0.23 s | |
| The same with only the berth | 0; 0.22 s | 24; 0.21 s | |
| From 3 of those nodes | 5,713; 1.3 s | 4,721; 2.0 s | 2,999; 0.28 s |
| From 600 nodes, at random | | 3,375; 1.7 s | 2,999; 0.59 s |
| From one node of five | 2,094; 3.9 s | 1,957; 4.0 s | |

- **Only a lone hub still gives a storm reservations.** They save more runs than a snapshot does, but do not keep another cell's writers out.
- **The hub tells of a crowd that no member sees.** At first any contended turn made one. That sent a lone long walk beside declared writers to a snapshot too, and stories of reservations and of the token no longer reached either.
- Learning from a body that reads in its turn needs no scout. We did not build it: that body loses two runs, and a storm has only one to spare.

## What it costs
- Each body of a crowd that needs several objects loses one run, where a few lost none. It waits for a snapshot, and its homes keep old values meanwhile.
- A crowd with one object loses its scout's run, once for each member. Under a lone hub the scout has reservations instead, and loses none. The crowd waits for its scout: 200 ms and four round trips at most.
- Where different closures begin at one object, the last to pass decides for the next.
- One new message, from a hub to its members.
