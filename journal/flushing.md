# An atomic `FLUSHALL`

**Decision.** A flush uses the marker of a restore, and clients wait while it is there (`crates/harbor/src/api/flush.rs`).

## The problem
A transaction has 10,000 keys at most, so [readers saw half of a flush](bugs/1201-flushall-is-not-atomic.md), and a failure left it so.

| Option | Verdict |
|---|---|
| A generation that every transaction reads | A further object in each transaction, for a rare command |
| A hush | It holds no reader, and no answer may rest on it |
| Refuse clients, as a restore does | One client's command would give errors to all others |
| **The restore's marker, on which transactions `retry`** | Chosen, and the only one built. It reaches guests, procedures and listings |

## How it works
1. It writes the marker, and asks for a view in which every node and guest looks for that first.
2. It sets the marker to `Flushing`, if its client is still there. That is the commit point.
3. It deletes the keys, in transactions that each check the marker, and then the marker.

The root's collector reads the marker every 5 s. It finishes a flush that has committed. It removes any other's marker that stays for `give_up_after`, and step 2 then fails.
Clients' transactions are only *held up*: they [stay open](bugs/1715-exit-in-a-flush-drops-open-writes.md), and [one of each node's](bugs/1712-flush-refuses-a-guests-writes.md) waits at its hub for all.
A node whose transactions wait for a flush is out of service, so [requests that clients abandon](abandoned-requests.md) meanwhile do not run.
