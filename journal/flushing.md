# An atomic `FLUSHALL`

**Decision.** A flush uses the marker of a restore. While it is there, every transaction reads it, sees none of the flush's keys, and marks what it writes (`crates/harbor/src/api/flush.rs`).

## The problem
A transaction has 10,000 keys at most, so [readers saw half of a flush](bugs/1201-flushall-is-not-atomic.md), and a failure left it so.

| Option | Verdict |
|---|---|
| A generation that every transaction reads | A further object in each transaction, for a rare command |
| A hush | It holds no reader, and no answer may rest on it |
| Refuse clients, as a restore does | One client's command would give errors to all others |
| The restore's marker, on which transactions `retry` | Built first. It reaches guests, procedures and listings. But all commits paused for 11 s at 0.3 GB, and for 107 to 143 s at 3 GB |
| The homes drop their tables | Not built. Tokens, scripts, the feed and other databases lie among the keys, and a rebuild, a salvage and an archive would each have to know of the cut |
| A hidden key beside each that is written meanwhile | Not built. It doubles a transaction's objects |
| A new field in the stored form | Not built. It is exact, but every reader and writer of buckets would have to carry it |
| **The marker, and a mark on each key that is written meanwhile** | Chosen. Backups and the feed already ignore marks |

## How it works
1. It writes the marker, and asks for a view in which every node and guest looks for that first.
2. It sets the marker to `Flushing`, if its client is still there. That is the commit point.
3. It deletes the keys that lack its mark, in transactions that each check the marker, and then the marker.

`Tx::read` and `Tx::write` are the only places that know of this, besides the feed's notes and a salvage. A large collection that is written over goes to the garbage, as after any overwrite.
Listings come from the homes, which still hold the keys, so they wait for the end.

Such a mark has one bit that no other mark has, 31 of the flush's salt, and 32 random ones. So during a flush `WATCH` misses a write once in 2³², and not in 2⁶⁴. A key outlives a flush by chance once in 2³¹, if an earlier flush marked it, and once in 2³² if an older build or the user did.

The root's collector reads the marker every 5 s. It finishes a flush that has committed. It removes any other's marker that stays for `give_up_after`, and step 2 then fails.
Between steps 1 and 2, clients' transactions are *held up*: they [stay open](bugs/1715-exit-in-a-flush-drops-open-writes.md), and [one of each node's](bugs/1712-flush-refuses-a-guests-writes.md) waits at its hub for all.
A node whose transactions wait so is out of service, and [requests that clients abandon](abandoned-requests.md) meanwhile do not run.

A restore to a moment in step 3 gives [the state that clients saw then](bugs/2260-moment-in-a-flush-lacks-other-writes.md). [The figures](spreading.md#measured) are with those of the other pauses.
