# Loads: each step once

**Decision.** Each transaction of a load, of an import and of the drop of an index has a token (`crates/harbor/src/api/once.rs`). An import compares the cluster with every line before it writes, keeps its place in a queue under a key, and overwrites a stream entry by entry.

## The problem
Steps were taken to be repeatable, since they only set values. But others write between a step and its repeat, and between one step and the next. That gave five losses: [3002](bugs/3002-an-import-gives-its-expiry-to-a-table-that-exists.md), [3003](bugs/3003-a-load-stores-a-batch-twice.md), [3005](bugs/3005-a-queues-import-repeats-jobs.md) twice, and [3021](bugs/3021-a-load-brings-back-a-dropped-index.md).
The options below were weighed by reasoning. Only the chosen ones were built, and their cost in time was not measured.

## A lost reply
| Option | Verdict |
|---|---|
| Report `Unknown` at once | Safe, but each short outage would end a load of an hour |
| Compare the rows, to see whether the batch is there | A rival's change looks just like a batch that failed |
| A counter in the table's root | Two loaders would need one each, and plain keys have no root |
| **A token for each step** | It exists. A receipt is kept only for a time, so the repeat's body checks the clock that counts since boot, after it has found no receipt |

After a doubt, any error of a repeat is reported as `Unknown`, since it is about its own attempt alone.
The index entries that a batch puts off are too many for a receipt. They stay in memory with the number of the run that made them, and the receipt has that number. If the two differ, a backfill finishes the indexes.

## A queue that workers take from
| Option | Verdict |
|---|---|
| Say that such an import is not safe to run again | True, but it leaves the user with half of the jobs and no way on |
| Tokens made from the file's contents | A second import that is meant would do nothing for ten minutes, and a later rerun would repeat jobs |
| Build it aside, and rename | Workers wait for the whole, and the feed cannot describe it |
| A hidden key for the place | A guest may write none that lasts |
| **A plain key, named by a digest of the queue's name and items** | It is written with each batch, and flushed with the data. The import deletes all such keys at its very end, as a queue that is done must stay so while others are not |

It says "Imported" before that deletion, and succeeds even if that fails: a run that seemed cut short would be repeated.

A queue that somebody deletes between two runs looks as if workers had emptied it. We first went on, with a remark, which [left items out](bugs/4050-queues-place-hides-its-items.md). The second run now stops, and names the way on for each case.

## A stream with a writer
| Option | Verdict |
|---|---|
| Empty it, and append, as before | The writer's first entry blocks all the rest |
| Move the writer's entries behind each batch | Each batch grows with the time so far |
| Empty it, and insert by id | A group that reads the writer's entry passes over all later batches |
| **Put each entry where its id falls, and then remove the others** | An entry that both have is never missing. It needs an insertion in the middle, which no other writer has. A group may still pass entries that are yet to come, and the import [then stops](bugs/4053-group-passes-over-an-overwrite.md) |

The last id used to go back to the file's. It now only rises, as a group that has passed an id would never deliver its second use.

## Expiry
We first meant to note at the start whether the import makes a collection. But workers empty a queue, and an expiry passes, in the midst. So each transaction looks for itself: if the key was missing before its write, it has made it.

## How we know
`crates/harbor/src/records/tests.rs` runs each job once for each of its steps. That step's reply is lost, and a rival changes or takes what it finds before the repeat.
