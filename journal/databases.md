# Numbered databases

**The problem.** Django's `cache.clear()` is `FLUSHDB`. Harbor refused `SELECT 1`, so a cache had to share database 0 with the application's own objects, and clearing it deleted them ([bug 2130](bugs/2130-clearing-a-cache-deletes-the-objects.md)).

**What was built.** Sixteen databases. A key of database 0 is stored as before. Any other is stored as `\xffharbor:db:NN:key`. That prefix was reserved already, so no client and no guest could have stored such a key, and nothing had to be migrated.

## Where a key gets its stored name
None of the other options was built, so they have no numbers.

| Option | For | Against |
|---|---|---|
| **In the request, once it is parsed** (chosen) | The table of commands knows which arguments are keys. Declaring, hints, `WATCH`, turns, dry runs and size limits all go on with plain bytes, and no command changes. Database 0 allocates nothing | Five places turn a name back: the four replies of pops that name a key, and a script's `KEYS`. `MOVE` needs an argument more |
| In `Keyspace`, at each read and write | Replies need nothing | Keys also reach the library past it: declared keys, hints, marks and the memory of contention. One that was missed would be a silent leak |
| A hidden key, or a number in the envelope | No prefix to count against the limits | Hidden keys do not expire at their homes. A number in the envelope gives a hot key of two databases one object |
| Refuse `FLUSHDB` while the library has keys | Small | The cache cannot be cleared at all, and a string does not say who wrote it |

The libraries refuse a stored name of another database, since an application may pass its own users' bytes as keys. `get_stored` and `set_stored` do not, for the Redis layer is built on them.

## `SELECT` in a block
It holds for the commands behind it, so those are mapped as they are queued. It outlasts the block only if that runs. The next request of a pipeline cannot be mapped until that is known, so such an `EXEC` is a transaction of its own.
A block that is answered from its token's receipt selects too: its client cannot tell the two cases apart.

Tokens and scripts belong to no database. A client that sends a token again on a new connection, and has forgotten to select, must not be applied twice.

## Flushing and counting
`FLUSHDB` is [the flush](flushing.md) with one more phase in its marker, which names the database. So it is atomic, is finished after a crash, and a salvage honours it. It still holds all clients up while it walks every key.
A generation in each stored name would make it one write. But every command would have to read the generation, and the old keys would need a collector.

The homes keep one count, and it stays that of database 0. `DBSIZE` of any other walks a snapshot. Sixteen counts would add to each appraisal, which a home makes twice for every write.

## How we know
- The comparison with Redis 7.0 runs a third of its random episodes in each of databases 0, 1 and 5, and draws `SELECT`, `MOVE` and `COPY ... DB` among them.
- In two of five simulated runs with Redis clients, those select before each command, inside blocks too. With strings, three keys of the model share each name, so any leak is a wrong answer. The planted bug `SelectAfterTheBlock` shows that.
- The audit's clients keep to database 0, but for `harbor-audit remote --database N`. [A second reader](second-reading-of-the-last-fixes.md#numbered-databases) ran that, guests, and `FLUSHDB` under faults.
