# The places of format 31

**Decision.** Several changes to what is stored share one format, so each was given its place before any was built. None converts what an earlier format wrote, and each new shape tells itself from the old.

## The problem
A change of format costs the operator a cold start and a copy of the log. Checksums in the tree, numbered databases, stores, the feed and tables would have cost five. And two of them could each have taken the same free tag.

## The places
| Change | Its place | What an older format has there |
|---|---|---|
| A parent holds its children's checksums | Four bytes at the end of each link. A queue's top and ends have the numbers of their visits in place of fences. Ends, tallies and a sorted set's top have a checksum of the key there | Shorter links and empty fences, which a salvage [trusts less](salvage-by-checksums.md) |
| Redis's numbered databases | Keys under `\xffharbor:`, which no guest could store | Nothing. Database 0 is stored as before |
| Stores | Files of their own, in a directory of their own. A member's part is a second struct in each slot of its `marks` | Zeros, which read as "no store" |
| The feed | Objects of the protocol's own, under reserved ids; the watched prefixes in Raft's log | One key in 65,536 has such an id, and is moved as the log is written afresh |
| Tables, and then streams | New `Kind`s of the tree's root, in that order | Nothing |
| An exact restore | The phases 20 and 21 of the restore's marker | Nothing |
| Repair of missed epochs | Only messages. It stores the batch that the member missed, under its first tag | |

The directories and backups of format 30 were pinned first, in `formats/`. One of them was written by a hub for its members, since stores replace that.

## Options
| Option | Verdict |
|---|---|
| A format for each change | Each needs pinned directories, and readers that stay for ever |
| **One format, whose builds need not read each other's data until it is released** | Only its last shape is pinned |
