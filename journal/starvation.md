# Starvation: every queue, and a run in which clients keep coming

**Decision.** The old go first in the end. Wherever a transaction waits, those who may pass it are finitely many, or take nothing that it waits for, or must take turns with it.
`harbor sim --arrivals` checks that. Its code is `crates/sim/src/random/arrivals/`, and the stories are in `crates/sim/tests/starvation.rs`.

## Every queue
A transaction's *age* counts from when it was submitted or last woken. The last column is for [the bound](#the-bound).

| It waits for | In the order of | Who may pass | Why that ends | Rounds |
|---|---|---|---|--:|
| **At the caller** | | | | |
| Room in a node that holds 65,536 | None | Futures and callbacks | [It goes on](bugs/121-blocked-submit-is-passed.md) once that many have ended | |
| Room in the Redis port's buffers, or for a script or a reply | As they came | Those who need little | They borrow nothing | |
| **At its member** | | | | |
| An object's share | Age; the shares take turns | Guests | They are not counted against it | 1 |
| A place | Age | Older ones | They are finitely many | 1 |
| Its member's line, if it has the token from the start | As they came | Nobody | The first has the token in its turn | |
| The window of objects, if it is wide | Age | Narrow ones, and those that use the token | Narrow ones take no room. The others were in the window before | 1 |
| A thread | Age | Runs that have begun. Other bodies, if it is a script and 24 have threads | Those have only so many steps. Each script that ends makes way for the oldest | 1 |
| Its own thread, to go on | As they came | Nobody | It starts over after 5 s, and the token's holder has a thread to itself | |
| The budget | As they came; those who keep their objects and those who do not take turns, by bytes | Light records, the token's holder, and one that keeps its objects while no share's record is out | The first two take no room, and the last only what nobody could use | 1 |
| **At its hub** | | | | |
| A shard that is being rebuilt | | Urgent requests | The rebuild ends | |
| An object's share | Age; the shares take turns | Guests | They are not counted against it | 1 |
| The window, and a place in the directory | Age; the members take turns, and alternate with those who waited for a share | Urgent requests | [An eighth of both](bugs/119-storm-takes-every-place-at-a-hub.md) is kept from them | 1 |
| The window of objects, if it is wide | Age; the members take turns | Narrow ones, and those that use the token | As at the member | 1 |
| A snapshot, and then its member's window | As they came | Light readers, at the window | They take no room. A reader that is woken keeps its room | |
| Its round, if it is a waiter | Who fell asleep first | Nobody | A round lasts 100 ms at most, and a waiter that sleeps again goes last | |
| **In the directory** | | | | |
| Reservations, and precedence | Age | Holders born up to 1 s after it, or 4 s if it would be one itself | Nobody younger may reserve what it waits for | 1 |
| The token | Age | Older ones, and whoever the last holder held up | They are finitely many, and none of them starves | 1 |
| Room in its object's wait queue, parked | Cell by cell, oldest first | Those parked elsewhere, or not at all | After a hundred trips, one joins for each that has passed | 1 |
| Room in a batch | The object that has gone unserved for longest | Younger requests of a member that is visited | Each visit begins with the oldest | 1 |
| A slow member's visit | Age | Quick members | A visit comes after each rest, however busy the object, once the last visit's turns have ended | 1 |
| **For its turn** | | | | |
| Its objects' wait queues | The directory's | Nobody | Each turn ends, or is revoked. A cached object is recalled | 1 |
| An [extension](extensions.md) of its turn | | Anybody | It is withdrawn after two trips or so, and a run has two at most | |
| Room to refill its objects, if they came hollow | As they came | Nobody | A turn that has room waits for none that has none | |
| Its member's window of bytes | As they came | Light turns | They take no room | 1 |
| A link, a home's answer, or room in an epoch | As they came | Small records, if its own needs an epoch to itself | Each hub has such an epoch in turn | 1 |
| The next poll, at any part that has spent its quota | As they came | Those of the other width | Each width has its own quota | |

A transaction with a deadline is an exception: once it is about to miss it, it goes last. Once it has, its request [leaves the line](bugs/120-visits-for-those-who-gave-up.md).

## The bound
Most transactions wait for older ones, and how long those take depends on the whole load. So the bound is on *the oldest* alone, which waits for nobody older.

At any one queue it then waits for those who are in the way already, or for one that passes it for each of those. Each client has one transaction open, so that is a *round*: n turns, if there are n clients.
The one that passes may be the longest each time, so each turn counts as the longest body, with a trip for each discovery and a commit for each confirmation.
A slow member's client adds a visit of 8 round trips for each of its turns, and a round may begin with a rest of 3 s. The table has 16 rounds.
Two rules let others pass for a fixed time, at each of three levels: the head start of 4 s, and the hundred trips.

**So the oldest transaction takes a step within 16 rounds and 15 s.** A step is a start or a resumption of its body, or its answer. It has 9 runs at most, and so only so many steps.
Then the next is the oldest, and so each ends. One that is overtaken without bound becomes the oldest too, and then breaks the bound.

This is an argument and no proof: it takes the turns that are in the way to move at the pace of one round, and adds nothing for a run that stands aside for want of a thread, and asks again. And it is far from tight, as the figures below show. It finds starvation, and not slowness.

## The random run
A seed draws 1 to 12 nodes with small limits, and one to four *crowds* of 1 to 6,000 clients. Each has two lone bystanders, who come late and want its object or its node.
A client submits its next transaction when its last has ended.
A crowd's bodies declare or discover, and may confirm, be wide or large, call a procedure, read a snapshot, pop with a timeout, wake in vain, or have a deadline.
The last 100 seeds of each 500 have one crowd, a *storm* of 1,500 clients or more on one node.
In up to a third of the seeds a minority of members is slow, for good or by turns. Nothing else fails.

The crowds join within 5 s, and go on until all that was submitted in the first 6 s has ended. So a run is long only if somebody starves. It fails if:
- the oldest transaction breaks the bound, whether others commit meanwhile or not;
- any has over 8 retries, or is turned away before a deadline of its own;
- a body that kept to its declared keys [is run again](bugs/72-declared-body-runs-again.md), with no fault and no other excuse.

### What it finds
**On 86b2857,** 31 of the seeds 0 to 199 fail. In 7 a transaction is overtaken without bound, in 3 one waits while nothing commits, and in 21 a declared body is run again.
That build has no window of objects, so that limit was left out of the draw.

To tell the bugs apart, we took the fixes out of the new code one at a time.

| Bug | Found | |
|---|---|---|
| 57, 66, 72 | Within 50 seeds | With an earlier draw, which had no bystanders |
| 58, 62, 118 | By 2 to 4 of 900 seeds each | |
| 61 | By 1 of 900 | Only with 58 out too, whose fix also ends it |
| 119 | By 3 of the seeds 400 to 499 | Those are storms. The draw before them missed it in 900 |
| 59, 60, 63, 64 | Not by 900 | Only their stories guard those. 60 seeds with a node's threads all taken did not find 60 either |
| 65 | Never | It needs a broken link |

**On the new code** it found [118](bugs/118-waiters-take-every-thread.md), and the worse half of [120](bugs/120-visits-for-those-who-gave-up.md). Listing the queues found [119](bugs/119-storm-takes-every-place-at-a-hub.md) and [121](bugs/121-blocked-submit-is-passed.md).
One other failure was the run's own. It drew a body of 4 s with 12 confirmations over a slow link, which rightly met its time limit. Such a body now works for 2 s at most.

**The seeds 900000 to 904999 all pass,** with those fixes and with [extensions](extensions.md), before there were storms. They had 12.7 million transactions, and took 0.7 s each on a busy machine, and 78 s at most.
The oldest transaction never used more than 15% of its bound. CI runs the seeds 0 to 499.
