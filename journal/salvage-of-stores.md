# A salvage follows stores into views that no directory has

**Decision.** Each copy of a store is a source of its own. If stores hold views that are later than any directory's, the salvage builds their history from the packs, and never calls the result complete.
The code is `crates/core/src/log/salvage/unrecorded.rs`.

## The problem
Only Raft's files and saved tables said which fragments count. So stores that held every write [were refused, or passed over in silence](bugs/3013-salvage-passes-over-later-views.md).

| Option | Verdict |
|---|---|
| Only say that the stores are later | True, but the data stays lost |
| Have each keeper store the recovery point | Exact, but no store of format 31 has it |
| **Infer the history, and let the seals prove it** | It reads the stores that exist, and costs a running cluster nothing |

## What is inferred
| Of a view | From |
|---|---|
| That it opened | A keeper writes in no other |
| The log's id, start and durable end | Each pack's head |
| Its members, and k | The known members, the cluster file's, or those that have slices, with each k that fits all lengths. The guess under which most epochs pass their seals wins. A wrong one gives a gap, never a wrong value |
| Where the view before it ended | Nothing says. So that view counts through its last epoch that is known to be durable, and the rest is a gap |

That gap is mostly an epoch or two that a salvage of the earlier history then fills. So the verdict is often `Writes are lost` though every key is there. We prefer that to `No gap` with an epoch that the recovery had discarded.

After any gap, the earlier views that only stores know of are inferred and followed too. **A wrong guess:** we first inferred only the later ones. The random wrecks showed that one more directory then cost the last epoch of a view,
which the next had logged again in a file that was lost. They also showed that the start of an old source's log must count in every history, even one that has forgotten its view.

A store is `apart`, and is not followed, if it has a view that the history has passed by, or if its later view opened before the known one's durable end.
**What is left:** a store of an abandoned branch that shows neither looks just like a later state, and is followed, as such a directory would be. The table of sources shows its view.
