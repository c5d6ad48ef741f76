# Belief against disk

**Decision.** A member holds only what a start would find. A running member compares every mark of its [store](stores.md) with what it has seen before. At each scrub, and after any damage, it also *checks* the store: it walks its tenures from the disk alone, with the start's own code.
What the log needs and the walk does not find is damage, and is [repaired](repair.md) into the member's own files.

The code is `log/shared/{reader,check}.rs` and `log/store/sharing.rs`.

## The problem
A running member trusted its index. A start trusts marks and heads. Nothing compared the two, so `status` said that a minority could be lost when it could not: bugs [3007](bugs/3007-lost-store-is-repaired-only-for-the-last-view.md), [3008](bugs/3008-mended-store-hides-its-older-packs.md), [3010](bugs/3010-running-members-miss-a-store-that-is-put-back.md) and [3011](bugs/3011-scrub-misses-marks-and-heads.md).
[3009](bugs/3009-start-prefers-the-damaged-copy.md) was the same in a member's own files. The simulator's check of redundancy asked the index too, and so shared the mistake.

## The check
It runs twice in each period of the scrub, after a damaged slice or head, after any harm, and when a keeper is replaced within a view. A member does not become caught up while one is due.
A slice that it does not find is only a suspect, like one that cannot be read, since the keeper may have freed it meanwhile.

| Option | Why not |
|---|---|
| Make each pass a whole walk | A report waits for the pass. A log of a million packs takes 8,000 reads |
| Let the check list what it finds | A head says nothing of its slices, so it would list damaged ones again |
| Write damaged heads and marks again | They are another tenure's, whose keeper may be only frozen |
| Read every head | A start needs one in 128. Damage to the rest costs nothing until it hides a pack, and the next check finds that |

## Marks that go back
Each pass reads every mark anyway. If one is behind what the member has seen, or what its hub says as it dismisses the keeper, the member gives up that tenure and repairs all of it.
So it does if the file of an open tenure's marks is another file than before. The random damage showed the need for that in 2 of 300 runs: the hub was paused as a recent copy was put back, so nobody could say how far the original had come.
But a later view's keeper may rightly have removed the mark. So beside a later view's mark, the member first waits until it knows that view, and takes the log's start from the marks. Without that, each trim would damage a whole rack at once.

We meant to delete the difference between what a member *holds* and what it *keeps*, and repair only the part that is gone. It stays: a start that is given the wrong store must offer what it finds to the recovery, and leave its bookmark as it is.

## Who is a witness
A write quorum's marks of an epoch that a recovery left out [prove another branch](branches.md). A directory that is put back has its bookmark open again, and may list a pack that a frozen keeper marked after the seal: [bug 3040](bugs/3040-late-mark-and-an-old-directory-pass-for-two-histories.md).

| Option | Verdict |
|---|---|
| Nothing that a start lists is a witness | Bookmarks lag by 112 epochs, so a copy that was started apart would overrule that many |
| No witness beside a later view's mark | The others may be killed before any keeper has made one |
| **No witness if the process first finds a seal or a later mark** | An earlier process closed the bookmark only after it had sealed the store |
| Sync each seal | Every change of view would wait for the file system's journal |

A power cut may take the seal. If it comes after a recovery and a late mark, and before the next keeper's first mark, a directory that is put back can still cause the false refusal. Emptying that directory ends it.
The model has both: with lasting seals its 1.2 million states keep the property, and without them, or without the rule, it finds the false proof.

## Stores that are a little old
Stores with more than f members that are put back are beyond the first promise. But the directories are current, so they can tell: [bug 3022](bugs/3022-recent-copy-of-a-store-is-served.md).

| Option | Verdict |
|---|---|
| Each member moves its bookmark for each epoch | That is the cost that stores exist to save |
| Each keeper notes each pack in its directory | Half as many writes again |
| Hubs take turns to note each durable epoch | One write for each epoch in the whole cluster. In the simulator's main job of 150 nodes that was 6.5% more syncs, and a p99 of 47.3 ms for 46.3, as the mean of four seeds that lay 5 ms apart |
| A member notes what is durable whenever it moves its bookmark | No further write. But members take turns, so a store of n leaves gaps of 112/n epochs |
| **The last in every cluster, and the hubs' notes too below 112 members** | The main job writes nothing more |
| Acknowledge only after the note | A third sync in each commit's wait, against a fault that no promise covers |
| Judge in the recovery | Members have then closed their bookmarks, and the right store is of no use |

What still goes unnoticed:
- A copy that lacks only the writes of the last sync or two before all nodes died.
- A copy that lacks only the last 112/n epochs, and the few that were under way, where the largest store has n members: with 112 members or more, or if the hubs' directories are lost too.
- A copy that is under 112 epochs old, if the last writes were those of a format before 32.

And under running members, a copy that is poured into the store's own files:
- If its keeper is just writing a mark, it may be found only by the scrub, as other damage is.
- If it is under 112 epochs old and the hub fails at that moment, its members miss the loss until they restart.

## How we know
`crates/sim/src/random/redundancy.rs` now loads and audits each disk as a new process would, whenever a random run has settled.
`crates/sim/tests/log/belief.rs` damages heads, packs and marks at random, deletes files, and puts stores back, under members that run or sleep. A start must then find all that each member believes it has. With the check or the comparison of marks planted out, it fails.
