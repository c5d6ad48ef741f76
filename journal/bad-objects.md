# Bad objects

**Decision.** A hub takes from a guest only buckets that the library could have written. A walk lists exactly the entries that a read of their keys would find. The sweeper reports anything else, and `harbor mend` deletes it.
The code is `crates/harbor/src/api/bad_objects/` and `Hasher::sound_entries`.

## The problem
The protocol knows ids and bytes, and believed that all bytes came from the library. A guest need not use the library, and is told the keys of the hash. Bugs [850](bugs/850-guest-stops-the-cluster-for-good.md), [851](bugs/851-one-byte-ends-all-backups.md) and [852](bugs/852-second-copy-of-a-key-spoils-backups.md) came of that.
The options were weighed by reasoning, and only those in bold were built.

## Who checks
| Option | Verdict |
|---|---|
| The core parses buckets | It must not know of keys |
| The guest port, before the core | It would have to join and decode every message a second time |
| **The hub's filter calls the driver's `WriteCheck`** | One call for each write, and a breach like any other |

It checks the bucket, and not the value inside. A guest that may write can spoil any value anyway, also by a well-formed one.

## What a walk does with one that is stored
| Option | Verdict |
|---|---|
| Fail | The bug |
| Pass over the whole object | Our first thought. But a key beside a stray entry can still be read and written, so a backup would lack acknowledged writes |
| **Judge each entry** | The backup is then just what clients can read, so a salvage may still be `Complete` |

A client's read of a key whose own object is no bucket stays an error: "missing" might be a wrong answer. The cluster's own work takes such an object for missing, since it has nobody to tell.

## Who deletes it
| Option | Verdict |
|---|---|
| The sweeper, unasked | It would turn that error into "missing", and destroy the evidence |
| `FLUSHALL` | Nobody should have to delete all data for it |
| **A command** | It walks page by page, may be repeated, and also works during a restore |

There is one exception. Homes offer an object for deletion when any entry in it has expired, and would offer a stray one for ever. So whoever deletes expired keys mends those objects too.
