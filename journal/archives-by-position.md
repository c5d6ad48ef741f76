# Only positions order an archive, and a position names its history

**Decision.** An archive's files get their names in an order that makes any lack a lost file. No clock chooses a file, but for the dates of commits. Each cold start draws a name, which positions carry.
The code is `crates/harbor/src/backup/archive/` and `crates/core/src/types/position.rs`.

## The problem
Six bugs had three causes. A short chain of changes passed for a follower that had stopped ([3014](bugs/3014-archive-misses-a-lost-file.md)). Files were chosen and deleted by clocks that had logged nothing ([3061](bugs/3061-wrong-clock-restores-another-moment.md), [3015](bugs/3015-burst-deletes-an-archives-history.md)).
And a cluster whose disks are put back comes to the same positions again ([3064](bugs/3064-positions-recur-in-another-history.md)).

## How a lost file shows
A full backup is named once the changes have come so far. The changes after a gap are named with their first full backup. If a second gap comes first, the backup gets an empty file of changes: else a follower that never keeps up would keep no backup at all.

That leaves the last file, whose loss looks like a [copy](bugs/3167-copy-of-a-running-archive.md) that listed the names before it was begun.

| Option | Verdict |
|---|---|
| A mark in the file before it, as in format 31 | The copy reads the mark after it has listed the names, and is refused |
| Forgive a missing last file | An old state passes for the latest |
| End a file only at a full backup | The copy fails once a day, and a restart must check a day's changes |
| Set the mark one file later | A slow copy still fails |
| **An empty file, `POSITION.ended`** | It is listed together with the file that it speaks of. To lose both takes two faults |

Format 31 named a full backup at once. So where its newest is ahead of the changes, either the follower was killed just then, or a file is lost. Nothing tells which. The restore takes the backup, and says so.

## Which full backup a time needs
The first commit that is dated after the time decides, and each file's first sector has its latest date and its earliest, so few files are read to find it. A full backup's own date counts only where no commit lies between it and the time. The hub now gives that date, and that of the present.
**What is left:** among several hubs, one with a wrong clock may date the very start or end of a run. Only a time that no commit of that run lies beyond is judged by that. A position never is.

## When dates contradict each other
A commit may be dated before an earlier one. Up to 5 s that is taken for the usual difference between hubs. Beyond that a clock was wrong, and a time may have two readings ([4064](bugs/4064-fast-clock-spoils-later-times.md)).

| Option | Verdict |
|---|---|
| The first reading | One fast date spoils every time up to it |
| The last, or that after the last full backup dated before the time | One slow date gives a state with the bad job |
| Refuse | It is safe, but a clock that was a year off costs a year of times |
| **Ask the follower's clock, and else refuse** | Each page says when it was fetched. A date is overruled only if both that and a later date contradict it, and it prevails only if that agrees with it |

A follower that shares the wrong clock decides nothing, so then the time is refused, with both positions.
**What is left:** in that case, if no later commit is dated before the time, the state lacks the misdated commits.

## Which full backups count for `--keep`
| Option | Verdict |
|---|---|
| All | A burst deletes the history |
| All but the first after each gap | With a gap every day, nothing is ever deleted |
| Also thin the extra ones | Each rule that we tried on paper could delete the hour before a bad job. And they come through the follower's link, so they take no more room than the changes would have |
| **Each that began a whole period after the last that counted** | It needs only the files' dates, by the follower's clock. A copy that loses those deletes later, never sooner |

## A position's history
| Option | Verdict |
|---|---|
| The follower fetches its last commit again, and compares | It mends no other reader, and the commit may have been dropped |
| The view, as the log's history names it | That forgets all but 32 views, and each flush is a view. A reader would get false gaps, or be deceived |
| Let the epochs jump at a cold start | The feed's ids and the log's spans assume that they do not |
| **A name for each cold start, in Raft's state** | Disks cannot be put back without one. It keeps the last 256, at about 8 bytes each |

The name is the last part of the text, so texts still sort. A position from before format 32 has none, and is good for the epochs from before the upgrade.
The hub tells a follower the last position before each cold start, and the page that passes it records that. So a restore judges a position as the feed does. The last position that the follower had seen would not do: it may have been down.
A follower that is told of another history ends, and asks for a new directory. To begin afresh in the old one would put two histories in one order of names.

**What is left:** a start's first epoch is the one after those that its recovery carried over. If a copy was taken in the midst of a change of view or of members, those few epochs may differ from the abandoned ones. A reader that had stopped within just those is not told.
