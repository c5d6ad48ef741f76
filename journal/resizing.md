# Changing the members with no rewrite

**Decision.** An epoch keeps the code of the members for whom it was logged. The recovery point lists those earlier memberships, as *rosters*, until a hurried checkpoint has made their epochs needless.
The root logs the whole state afresh only if an old epoch would not outlast a minority of the new members.

## The problem
A fragment's index was its member's place in one list. So each change of that list logged every table again before the view opened.
With 12 million keys on five nodes and a busy machine, adding a node paused commits for 25 s, and removing the home for 46 s.

## Why it is safe
Quorums serve only to find the tail, which is in the newest span, and is carried to the new members as before. The recovery point fixes all older epochs, and a gap in those stops a recovery.
What is left is arithmetic. An epoch of N members has ⌊N/2⌋ disks to spare, less one for each that has been removed.

| Change | Spare | The new f | So |
|---|--:|--:|---|
| 5 to 6; 6 to 8 | 2; 3 | 2; 3 | Kept |
| 5 to 4; 6 to 5 | 1; 2 | 1; 2 | Kept |
| 3 to 5 | 1 | 2 | Rewritten. `harbor cluster add` goes by way of 4 |
| 5 to 3, or to 4 and then 3 before the checkpoint | 0 | 1 | Rewritten |
| One of 5 is dead, and is replaced | 1 | 2 | Kept. The newcomer is `catching-up` until the checkpoint, and so counts against f, as the dead one did |

- The root also rewrites if those who stay cannot rebuild the log by themselves. It is the last time that the leavers can be asked.
- So `harbor status` needs no new arithmetic: a minority may fail, less those who are not up.
- The commands wait for the checkpoint. So the leader needs no rule of its own, and an impatient operator gets a pause, not a risk.

## The options
| Option | Verdict |
|---|---|
| Never rewrite for joiners, and count them against f until the checkpoint | Built first. The promise allows it, but both tests of trap 4 failed: just after 3 had become 5, two disks could lose a write. Steps keep the whole minority, and cost only time |
| Call a dead member's successor caught up, and have only `harbor status` know better | Built. [It could lose data](bugs/690-successor-is-caught-up-too-soon.md) |
| Replace a dead member in two steps | Not built. The smaller size would for ever lower [how far the cluster may grow](founding.md) |
| Have the leader take the steps | Not built. Doubling 300 nodes would take 150 checkpoints, so somebody must choose anyway |
| Keep the number of shards for ever | A cluster that grew from 3 to 100 would have one home. It stayed until it was far off, or until a cold start. Shards now [split with no rewrite](spreading.md) |

**A wrong guess:** that a change with no tail need log nothing. It then went live though half of the new members' disks hung, and could no longer be taken back. It now logs one empty epoch first.

A standby's pages and a hurried checkpoint's epochs are now no larger than a link's window. Through the simulator's tiny ones, a commit had waited 8 s behind them.

## What it costs
- An even cluster [must have a disk to spare](bugs/1200-change-of-members-spends-the-spare-disk.md) beyond f. So a change to an even size is a rewrite after all, if members have missed epochs and [cannot fetch them](#a-spare-disk-beforehand).
- Each step logs all the data once, in the background. From 5 to 10 takes three.
- A cluster that has grown may have a third fewer homes than a new one of its size.

## A spare disk beforehand
A member that falls 16 epochs behind misses some, with no fault at all. After a bulk load that made a sixth node cost a rewrite: commits paused for 3.6 to 4.6 s at 0.5 GB, and for 21 s at 3 GB.
So before a change to an even size, the leader has each member repair its gaps, and each hub wait for one disk more than a write quorum (`views/leader/preparation.rs`, `log/fanout/spare_disk.rs`). It also waits until a home that leaves has a warm standby.
Both only save time. The root still counts the holders in the reports, so no rule of safety has changed, and no model.

| Option | Verdict |
|---|---|
| Hurry a checkpoint first | Not built. It writes all the data twice for each change, and members miss its epochs too |
| Only repair | Not enough. Under load the last durable epoch is often still on its way to the slower disks |
| Repair during the recovery, and report again | Not built. The pause would grow with the gaps |
| Have the root refuse, and try again later | Not built. Each try is two changes of view, and the same race |
| **Repair, and a larger quorum meanwhile** | Chosen. A hub gives the further disk up if commits stand still for half a timeout |

## How we know
`crates/core/tests/model/spans.rs` has every two changes among six nodes, with disks wiped at any step: 2,094,266 states at k = 1, and 499,354 at k = 2. Four weakened rules are each caught, in a few steps.
The stories in `crates/sim/tests/log/resizing.rs` cut the power and wipe the largest minority just after a switch, on 1 to 8 nodes. `harbor sim --resizing` does so at random.

Of 4,000 such seeds, three failed. Seed 40003 was [bug 691](bugs/691-joiner-falls-behind-again.md), and so was 40024. In seed 80301 a scan was refused while its page was crossing a tiny window.
By the trace, the run itself had just cut the lease from 12 s to its drawn length, beneath that open scan. That is a fault of the test, and is not mended. 1,600 seeds of the usual faults passed.
After the fix, 2,000 fresh seeds of `--resizing` passed, and so did 40003 and 40024.

## The pause
Five processes on one machine with one disk, values of 32 bytes, and 16 clients that each write one key after another ([the script](../experiments/resizing/pause.py)).
One run in each row. **The machine was busy with other work,** at a load of 40 to 300 on 32 cores. The longest wait for a commit in ms, and in brackets the seconds that the command took:

| Keys | No change | Add one | Remove the home | Replace the home | Replace a dead member |
|---|--:|--:|--:|--:|--:|
| 1 million | 15 | 49 (1) | 29 (2) | 48 (3) | |
| 10 million | 23 | 145 (24) | 249 (34) | 115 (50) | |
| 10 million, on a quieter machine | 4 | 31 (4) | 115 (17) | | 46 (6) |
| 10 million, before the commands waited for standbys | 33 | 200 (13) | 135 (17) | **7,501** (39) | |

- The last row removed two homes in a row. We take it that the second had a cold standby, which then copied the table during the recovery. The commands now wait until no standby copies.
- The waits are longer with ten times the keys. We did not find out how much of that is the switch, the checkpoint after it, or the other work.
- While a command ran on 10 million keys, those clients committed 14 to 43% as often as before it.
