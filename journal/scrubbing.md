# Scrubbing the log

**Decision.** Each node reads its whole log once a day, a little at a time. If it finds damage it does as a restarted node does: it counts among the failed until a checkpoint has made that part needless.
The code is `log/store/scrub.rs`.

## The problem
A running node never reads its own log: homes answer from memory. So rot was found only at a start, or when a recovery fetched the
fragment, which is the worst moment. On a busy cluster that hardly matters, since the log is rewritten within minutes. But a quiet
one keeps the same fragments for years, and its disks can rot one after another while all count as sound. The story
`every_disk_may_rot_in_turn` does that; without a scrub, the cluster cannot start again after its power cut.

## Options
| To find it | |
|---|---|
| Rewrite the whole log now and then | Needs no reading, but an idle cluster would write for ever, and nobody would learn that a disk is bad |
| Repeat the check that a start makes | It reads whole segments, and skips the open one, which on a quiet cluster is the one that lasts |
| **Walk the index, 256 KiB at a time** | Reads only what is needed, the open segment too. A write to that segment may wait behind one such read |

| To mend it | |
|---|---|
| Fetch k fragments, and code the lost one again | A new protocol, and a coder on every member |
| **Do as a restarted node does** | It is no longer caught up, and says which epoch it lacks. The homes log again, from memory, all that only the log up to there held |

We chose by reasoning, and built one of each. Mending so can cost a whole checkpoint for one flipped bit, which we accept for an
event so rare. It also works with a single node, which has no other disk but still has its memory.
The first has since been built for restarts, as [repair](repair.md). Damage now takes that way too, and the checkpoint is left for what no other disk has.

The pause after each read is that read's share of the period, a day by default. So there is no rate to tune: a log of 10 GB is read
at 120 KB/s. The scrub rests during a recovery, and while the node is being mended.

## How we know
- Four stories, which all fail when the scrub is switched off. One reads without pause while segments are trimmed and recycled, since
  a false alarm would take a healthy node out of the count.
- On three real processes, a test flips bits in every copy of a value, one node after another, and then kills them all.
- Once, 6,000 random runs of the simulator with periods of 5 to 500 ms. All passed, and in 356 the scrub found damage.
- Once, `role-fails` on 30 real nodes with a period of one second. It verified, and no node saw damage where there was none.

## What is left
- Raft's two small files are not read, but written afresh once in each period. So their rot is mended, and not reported.
- A sector that cannot be read at all stops the node, like any other error of the disk.
- Where the file system refuses `O_DIRECT`, the scrub may be reading the page cache.
