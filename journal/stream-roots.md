# A stream's root and its tree

**Decision.** All changes to a stream go through `RawStream::change`, which alone decides whether the root is saved. A root of format 31 is counted again from its tree when it is opened.

## The problem
A stream writes its tree's parts at once, and its root afterwards. The root says how many of the tree's first records are groups' and how many are trimmed, and entries are freed by those ranks.
Fifteen callers each decided whether to save the root. One did so by the count that it returned, and lost data ([3000](bugs/3000-idle-trim-deletes-live-entries.md), [3001](bugs/3001-idle-acknowledgement-deletes-its-group.md)).
The test against a model had its own caller, which always saved.

Maps and queues were read for the same mistake. They return early only before their first write.

## Who saves
| Option | Verdict |
|---|---|
| Always save, in that one caller | It would create a missing stream, and leaves the next caller free to err |
| A savepoint around each operation | Each goes over all objects at hand, which is quadratic |
| **One scoped function for the library and the Redis port** | `finish` is no longer public. A missing stream is written only if it has changed, or by `create` |

Before entries are freed, and after each write to the tree, the top's count must equal the root's. If it does not, the call fails and deletes nothing.

## Streams that are spoiled already
The tree has only ever lost records, and always from before the entries that count. So the live entries are its last, as many as the root says, or all that are left.

| Option | Verdict |
|---|---|
| Compare the top's checksum with the root's | Any later write of the old release made them equal again, and kept the wrong counts |
| Count again whenever the tree is read | `len` reads only the root, and would go on counting lost entries |
| Go over all streams at the upgrade | A restored backup would bring them back |
| **A new first byte in the root. With the old one, count again on opening** | Nothing for new streams. An old one reads one path of its tree at each opening, until its first write |

If that write changes the counts, readers of the feed get a gap, since their copies have entries that the stream has lost.
One entry that was trimmed can come back, where 3001 hid it and a later trim freed its neighbour instead. Nothing stored tells the two cases apart.
