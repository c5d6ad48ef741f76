# Serving the feed's readers

**Decision.** A hub pays for each note that it examines for a reader, from one `Quota`, and goes on from a cursor in the next poll. Readers and fetched stretches wait in one queue.
Once eight queue, a stretch's notes are sorted in runs of a poll's size, and each reader searches those. `log/feed/readers.rs` has the queue, and `log/feed/stretch.rs` the search.

## The problem
A page was limited by what it returned. A reader of a quiet prefix returns nothing, so it parsed all that the hub had, and so did each of the others, in one poll.
500 readers and a million notes [stopped all writes for 13 s](bugs/3100-readers-that-catch-up-freeze-the-hub.md). The simulator's polls take no time, so it could not see that.

## Options
Only the last was built. The others were judged by counting.

| Option | Verdict |
|---|---|
| A cap on the notes of a page | A quiet reader gets empty pages, which read as having caught up. And 500 such pages still fall in one poll |
| The quota alone | No poll is long, but the hub still parses 500 million notes. So do readers that keep up: 2,000 beside 9,000 keys a second are 18 million a second |
| Sort every stretch as it comes | One commit may have millions of notes, so that is a long poll too. And a lone reader of all keys, as beside the main job, would pay for it with no gain |
| **The quota, and runs that are sorted once readers queue** | A few readers cost one parse each, as before. Many cost one sort, and then a search each for 8,192 notes |

## What it must get right
- **A stretch may be dropped before its readers' turns come.** So to unpack a fetch is a job in the same queue, and its readers go right after it. Each fetch then moves them on.
- **A commit is never cut.** A page that is begun keeps its place in the queue, and its spans of the open commit. No stretch comes or goes meanwhile.
- **A reader that wants much of a run reads it in order.** Otherwise one that takes a commit at a time would sort the whole run for each.
- **An empty page means having caught up.** We first meant to add a page that says "still behind", to keep timeouts from firing. But a question is given up only with its node's lease, and `harbor changes` now asks apart whether its node serves. So such a reader just waits.

To unpack a fetch is still one step. That is 8 MiB beside its first epoch, and the quota then ends the poll.

## How we know
The simulator fails any run in which a poll examines more notes than a window has objects. Random runs shrink that window to 16, so their mirrors are served a few notes at a time.
At first it kept its count by node, and failed one seed in 300, in which two twins changed places. It now keeps it by process.
A unit test reads random stretches with pages, steps and runs of any size, sorted and not, and compares each with a plain filter.
