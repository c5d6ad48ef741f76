# Extensions: a body that keeps its turn

**Decision.** A writer's *second* run keeps its turn when it discovers an object, if others want what it holds. The hub fetches the new object in a turn of its own, an *extension*, and joins the two.
If others want the new object too, the extension is withdrawn, and the body gives its turn back [as before](discovery.md). The code is `hub/extensions.rs` and `member/extensions.rs`. It needs format 28.

## The problem
In calm, a body that gives a hot object back usually finds it unchanged. In a backlog somebody is always queued behind it, so it loses that run, and the next.
Then it has reservations, which pass from one holder to the next only by way of their vertex. That doubles the time for which each commit keeps the object.
So an object that was half busy is full once it has a backlog, and [the backlog keeps itself up](stability.md#why-draws-fail). The same lost runs gave [a storm](bugs/71-storm-has-more-aborts-than-commits.md) twice as many aborts as commits.

With extensions a commit costs in a backlog what it costs in calm, and one short turn more.

## Why it is safe
The extension is an ordinary turn, on the new objects alone. The directory orders it like any other, and it is ready only when nobody is ahead of it.
Then the first turn takes its place in those wait queues. So that turn has all its objects at once, and its record is checked as any other's.

It is the one request that is made while objects are held, so it could wait in a cycle. Three things withdraw it:
- Its hub has a wait queue on one of its objects.
- A vertex on its way has a counted turn, a parked request or a reservation for one.
- It takes longer than three times `widest_rtt_ms` and 25 ms. That ends the cycles that no vertex could see.

A withdrawal costs no retry by itself. A run has two extensions at most, and the token's holder has none, so the bounds on retries and on waiting stand.
Turns that are wide, heavy or at a slow member are not extended.

## Options
Simulated draws of `--stability`. p99 in ms, after the disturbance. Draws 20163, 20193 and 20228 have one hot object or a few. In 20084 and 20147 nearly every object is wanted by somebody.

| Who asks | 20163 | 20193 | 20228 | 20084 | 20147 |
|---|--:|--:|--:|--:|--:|
| Nobody | 1,679 | 1,089 | 4,583 | 61 | 838 |
| Every run, with no look at the hub's own queues | 48 | 2,067 | 64 | | |
| Second runs, with no such look | 52 | 1,576 | 470 | | 6,120 |
| Second runs | 58 | 63 | 120 | 8,431 | 3,972 |
| Only those that had waited six trips for their turn | 577 | 1,427 | 2,547 | 75 | 904 |
| **Second runs, twice at most; and a member stops if many are in vain** | 60 | 213 | 141 | 70 | 1,380 |

- **Where all want all, an extension only does harm.** It is withdrawn, and has held others up meanwhile. So a member keeps a score. If over a third are withdrawn, or a run needs a third, it lets only one run in 32 ask.
- **A first run does not ask.** Its keys often do not depend on the values, so the second run has them all, and such turns follow each other by handoff.
  A storm on a berth and 50 cranes ends in 0.3 s that way, between three sites. With a fetch in each turn it would take as long as the next section's.
- **Nor does a turn that only reads.** Readers with reservations go side by side anyway. With extensions, those of draw 20204 kept their writers waiting for 3.8 s, for 1.0.
- **Nor does a long walk.** Those who wait for a turn hold their other objects. With no limit, declared writers beside bodies of seven objects waited 1.3 s, for 0.43. With two they wait 0.49.
- **A hub keeps a score too** (`admission/credit.rs`). Each member had to learn for itself that walks were long, and held a hot object in vain meanwhile: draw 20202, on 135 nodes, collapsed.
  Now a turn that has had two extensions, and still ends with no record, puts its hub in debt. That hub then extends one turn in 32, until two have committed.
  Its members ask seldom once it has refused them, so it also lets one try whenever none has for 32 times an extension's patience, which is 1.2 s by default.

## What it costs
An object stays with one body while that fetches. 3,000 bodies on a berth, a crane and a ship of their own, from 48 nodes in three sites 4 ms apart, had 5,933 aborts and took 7.7 s.
They now have 2,999, and take 14.5 s. So such bodies, whose keys do not depend on the values, have half the rate that they had on one hot key. Declare their keys.
In one simulated run of `hot.toml`, of 7 s with 100,000 objects, the p99 of the declared stream went from 59 to 101 ms, and that of the chasers from 119 to 176. Other fixes came between the two builds.

After one long walk, a cell goes without extensions for a few seconds, and each member that it refused meanwhile for 64 runs more.

[The draws](stability.md#with-extensions) have the rest.

## Review
A second reader took each rule out in turn, and ran `crates/sim/tests/extensions.rs`. A test fails without extensions, without the hub's score, without the rules on readers and on formats, and if a turn outlives the one that fed it. Two things were mended:
- The two scores multiplied, to one trial in 1,024 runs. One long walk left a cell of four with no extensions for some 1,500 runs. Hence the trial by time, and `a_cell_does_not_go_without_extensions_for_thousands_of_runs`.
  To forgive the whole debt after that time was tried first, and 20202 collapsed again.
- No story had a turn queued behind an extension as it joins. The code was right, and `whoever_queues_behind_an_extension_follows_the_turn_that_it_joins` now fails without it.

The argument for safety was only read, and no fault was found. Of 700 fresh random runs with faults, 188 extended a turn, and all passed.
