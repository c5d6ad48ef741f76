# An atomic `FLUSHALL`

**Decision.** A flush uses the marker of a restore. While it is there, every transaction reads it, sees none of the flush's keys, and stores the flush's time with what it writes (`crates/harbor/src/api/flush.rs`).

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
| The marker, and 32 bits of its salt in the mark of each key that is written meanwhile | Built second. [A key could match by chance](bugs/2390-key-outlives-a-flush-by-chance.md) |
| The same, with bits that a walk has shown no key to have | Not built. It delays the commit by a whole scan, and leaves `WATCH` 32 bits |
| A further field in `Envelope` | Not built. The type is public and is in backups, and a flush means nothing in another cluster |
| **The marker, and the flush's time in the bucket of each key that is written meanwhile** | Chosen. The fear that every reader of buckets would have to carry it was wrong: one function steps over it |

## How it works
1. It writes the marker, and asks for a view in which every node and guest looks for that first.
2. It sets the marker to `Flushing`, if its client is still there. That is the commit point.
3. It deletes the keys that lack its time, in transactions that each check the marker, and then the marker.

`Tx::read` and `Tx::write` are the only places that know of this, besides the feed's notes and a salvage. A large collection that is written over goes to the garbage, as after any overwrite.
Listings come from the homes, which still hold the keys, so they wait for the end.

The root's collector reads the marker every 5 s. It finishes a flush that has committed. It removes any other's marker that stays for `give_up_after`, and step 2 then fails.
Between steps 1 and 2, clients' transactions are *held up*: they [stay open](bugs/1715-exit-in-a-flush-drops-open-writes.md), and [one of each node's](bugs/1712-flush-refuses-a-guests-writes.md) waits at its hub for all.
A node whose transactions wait so is out of service, and [requests that clients abandon](abandoned-requests.md) meanwhile do not run.

A restore to a moment in step 3 gives [the state that clients saw then](bugs/2260-moment-in-a-flush-lacks-other-writes.md). [The figures](spreading.md#measured) are with those of the other pauses.

## Which keys it spares
Step 1 gives the flush a time: the clock's milliseconds, or one more than the last flush's time if that is more. The cluster keeps the last under a hidden key of its own.
A key that is written in step 3 has the byte 2 and that time before its header (`encoding/keys.rs`), 7 bytes in all, until it is next written. No other key has any, so the usual path pays nothing.

- **No time comes from another history.** Backups, archives and salvages list entries, which have no place for it. No restore writes or deletes the hidden key.
- **No older format has the byte,** where a header begins with 0 or 1. A flush that an older build left unfinished has the time 0, and every later one has more.
- **The clock only matters after a loss.** A forced start may lose the hidden key's last write, and keep a key that was spared. A plain count would then repeat.
