# Restoring to a moment

**Decision.** While a backup follows the feed, each hub notes every write as a **patch**: the object's new bytes, less what they share with the old. The command appends those to an **archive**, beside a full backup each day.
A restore first makes an ordinary backup of the wanted moment, or of one prefix in it, and loads that as it would any other. [The runbook](../docs/runbook.md#going-back-to-a-moment) says what operators get.

## The problem
A bad batch job at noon cost all the morning's work, since the only way back was last night's backup, restored whole. The feed had every commit, but no way to apply one.

## What to replay
| Option | Verdict |
|---|---|
| The notes that readers get | The plan at first, and it needed nothing new in the cluster. But they have only database 0, no tokens, no scripts and no table's list of indexes. A renamed large collection says "read again", which would end the archive. A guest writes its own, so it could spoil the very backup that is to undo its harm. And each kind of collection would need a second writer, for the replay |
| Whole objects, copied by the hub | Exact, and a replay is a table of last values. But a push to a queue writes a leaf of up to 8 KiB. At 5,000 a second the feed's 256 MiB would last some 13 s, and a restart of the command would be a gap |
| **Patches, made by the hub** | As exact. A push takes under 250 bytes, which a test holds it to. The hub compares two values that it has at hand anyway |

A patch has one stretch in common at the start, after 16 bytes for a leaf's count, and one at the end. That fits a change in one place, which is what a leaf gets. No search is made for more.
A backup does not hold objects as they are stored: it leaves out marks and dates. So a patch takes only from bytes that the driver calls steady, counts them from the end, and carries their checksum. A replay that goes wrong therefore stops, and says where.
If the hub has shed the old value, the patch is the whole new one.

The price is that a backup cannot follow just one prefix: a part of a collection does not name its key. And patches name objects, so the archive holds the keys of the hash that gives ids. Guests are told those too.

## The archive
**A directory, and not one file beside the backup.** With one pair of files, a gap or the next night would have had to replace the history. And the changes must go on while a full backup is taken, or a slow one would outlast what the feed keeps.

**A cut file and a killed follower look alike,** if a file only grows. So its first sector says how many bytes count, and is written after they are synced. More bytes are a killed follower's, and fewer are damage. [A lost file shows by the names beside it](archives-by-position.md).

**A quiet cluster gives no sign of the time.** To know that it lacks nothing before noon, the command asks for the present position every 5 s, and notes the time once it has come that far. A later moment is refused, where the latest state would have been a guess.

## One prefix
It is the same restore, with a smaller file and a narrower deletion. So it is atomic, can be repeated after a crash, and needed no new phase.
At first it shut out all clients. Now its marker has a *wall*: the prefix. Every transaction reads the marker during a restore anyway, so only those runs test their keys, and any other pays one test of an empty field for each key.
A run that has met the wall commits nothing, even if its body catches the error. A collection's parts need no test, since each operation reads its root.
The search for orphans cannot stand writers beside it. So an abort, or an attempt that takes another's place, writes a marker with no wall, and that shuts all out at once.
The homes filter the walk, and the search for orphans is left out unless an earlier attempt may have written some. A collection's dropped parts come along, since a sorted set counts on the collector to remove their names.

## How we know
- In half the runs of `harbor sim --feed`, a fourth mirror applies the patches to a snapshot through every kind of fault, and must equal a later snapshot. The planted bug, a deletion with no patch, is caught.
- Three nodes write to a map, a queue, a table and plain keys, with tokens. Nine states from the archive equal backups taken at those positions, byte for byte.
- An audit with mirrors has a backup follow through all its episodes, and kills it after each. Two states are restored into a new cluster, and count as reads in the history.

What following costs the main job has not been measured. Its patches are [logged once](feed.md#each-value-is-logged-once) with their writes, as notes are.
