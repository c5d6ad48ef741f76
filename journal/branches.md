# A disk of another branch

**Decision.** A cold start is refused if the disks' [marks](marks.md) prove that its most advanced log has gone on without acknowledged writes. A node whose own marks or [progress](bugs/1902-old-copy-has-the-log-trimmed.md) prove that of a running cluster stops. The rules are in `crates/core/src/types/witness.rs`.

## The problem
A copy of a disk that is started elsewhere has a cold start of its own, which raises its group's number. Put back, that one disk had the most advanced log, and [overruled the majority](bugs/1700-one-disk-of-another-branch-overrules-the-majority.md).

## What proves a branch
| Marks | Why no cluster with only a minority put back to its own past shows that |
|---|---|
| One disk has marked a view that the history has passed by, or has under another root | Only a live view is marked, and each recovery point names the live views before it |
| One disk has marked a view later than the history's last | A cold start takes over all that was committed |
| A write quorum has marked an epoch that the history did not carry over | That epoch was durable. The marks store the quorum, since a history forgets it |

A member that starts on a sealed store [is no witness](belief.md#who-is-a-witness) of the packs that it finds there.

## Options
| Option | Verdict |
|---|---|
| Judge in the recovery, as for a later view | Too late: the cold start has by then put the copy's Raft log on every disk |
| **Judge in the cold start's census and roll call** | Nothing has been written. Each presence carries its marks |
| A chain of random group ids in the lineage | It misses an original that has had no cold start since the copy was made, which is the usual case |
| Go on with the majority, and treat the copy as empty | It cannot always be told which side is the copy, and a wrong choice erases the other. So the operator decides |
| Refuse if a bare majority has marked such an epoch | A sound cluster can show that: see below. Its operator would then be told to empty good disks |

## What cannot be told
Take five members with k = 2, so that the write quorum is four. A, B and C have marked an epoch, and D and E have a later view without it.
Either the epoch was never durable, a recovery by C, D and E dropped it, and C was put back. Or D and E stored it too, and are now copies that were started. The disks are the same, and the first is within the promise.
So a copy goes unnoticed if the original has had no view since it was made, and too few of its disks are left for a write quorum. A history names only 32 views that have no epochs left. A copy that has had more is [refused if a majority is that far behind it](bugs/1900-disk-of-an-abandoned-history-overrules.md), and otherwise goes unnoticed too.
Disks of older formats have no marks. They [prove a branch](bugs/1731-rehearsed-upgrade-overrules-older-disks.md) only against a copy that has been upgraded.

## How we know
`crates/sim/tests/log/branches.rs` has clusters of 2 to 15. The rules only refuse, so they cannot lose a write, and the random runs fail if they refuse a cluster that should start.
