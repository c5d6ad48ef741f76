# The Redis port at its edges

**Decision.** [The guide](../docs/redis.md) says what a client must do, and what it can rely on. How the server brings that about is here, with its times.
The guide had grown to 6,300 words, since each fix added its rule, and a reader could not tell which of them asked anything of a program.

## Closing a refused connection
The last reply and the close leave together, once the client has sent nothing for 50 ms and two round trips, or after a second if it never pauses.
For a pipeline on a connection that has written, those times are 1 s and 10 s. A pipeline that is slower still finds its connection broken. One that [watches keys](../docs/redis.md#watch) stays open for one more request.

A refused connection that watches keys, or whose `EXEC` was refused, is not closed at once. What is sent again on it gets `-ERR ... begin again from WATCH`, and then it is closed. `UNWATCH` closes it too, and a new `WATCH` finds it closed.

## When a node is out of service
A node is out of service once it has been unable to commit for half a second: because it is cut off, starting or catching up, or because the cluster is failing over or being flushed. Noticing a cut adds about as much, or two seconds if the node still hears the leader.
It is also out of service for half a second after it was paused for that long, by its own clock or another node's, or has lost the lead unwillingly.
It need not have noticed an outage to hold writes back: none begins until the cluster has answered a read that the node made after the request had come, and its disks have synced lately.
A connection is spared if the node had found it closed before the outage, and had still worked after that, as when it closes right behind its own flush.

## The turns of `WATCH` loops
In Redis a retry loop may lose for ever. In Harbor, the `WATCH` after a failed `EXEC` waits for a real turn on all the keys that the failed attempt used, and then nobody can get in before the `EXEC`. So does any `WATCH` of a key on which an `EXEC` failed at that node in the last second, because a pooled client may retry on another connection.
Turns that use [large collections](../docs/redis.md#large-collections), scripts, or blocks of over 1,024 arguments or 128 KiB go one at a time in the whole cluster, and so do those that follow a failure in a turn, or a blocking pop that had to wait for less than 500 ms.

A turn makes others wait, so it has a deadline. After 200 ms the waiting ones are let in, which may fail the
attempt. After 500 ms, in one attempt or with nobody let in, the turn ends, and the connection gets none for 1 s; then 2 s, and so on to 64 s.
If three prompt attempts in a row fail meanwhile, the next `WATCH` waits until that time is up. A turn that runs out beside a pop that waits bars only further turns of that kind, and three such failures earn one at once.
That counts the time spent waiting for the client or for an item that it pops, running its commands, and waiting for the disks after an attempt's first 8 replies; the commits of its writes to other keys, and of any commands on keys that are new to the turn, may take 2 s more.
A node's read-only users take their turns one at a time, each after a pause as long as the last turn. So they cannot keep writers out.

A loop is slow once it has lost an attempt that took over 200 ms with no turn, or three such in turns, or its fourth in a row after waiting over 500 ms for an item.
A read-only user gets no long turn, but its first lasts the whole 500 ms if its attempt took less.

Watching a missing key leaves an invisible placeholder. The node renews it while the key is watched, and the [sweeper](../docs/redis.md#expiry) frees it within 10 minutes and four of its passes after that, whatever the clocks say.

## Scripts and time
To save trips, a script that meets an undeclared key is first given a [dry run](discovery.md#a-dry-run-of-a-script) as if those keys were missing, twice at most, and the keys that it names are fetched together. Up to 32 keys may be guessed wrongly, and the script waits for those too. Nothing else comes of a dry run: a script that is over a size limit is tried once more without any.

Time stands still within a command, a script or a block, and is no earlier than any write that it sees, to within 10 ms. It never sees a key beside a write made after that key's expiry. So one that uses the time, and later waits for an undeclared key or
a part of a large collection, is run again, with the same random numbers. So is one that needs another turn to commit. One that names its keys by the time is given a time to come, and waits for that.
It may take several times as long, and its dry runs may guess thousands of keys, so pass the time as an argument. `TIME` itself runs on within a script.
One that needs new keys faster than they can be fetched, however far ahead its time is, fails and changes nothing.

`TTL` and `PTTL` of a key that expires are checked by a second read. Only if the key has changed meanwhile do they wait for its writers.

One node, the sweeper, reclaims the expired keys that nobody looks at, and old tokens. It reads about 2,500 keys a second, or 8 MiB if they are large, and faster while over 5% of them have expired. At the memory limit it deletes expired keys at once.

## Large collections
- `COPY` can write 20 MiB in all, where each item takes 2 bytes more, and each member or field about 6.
- The memory of a long range that is removed from a sorted set comes back a thousand members at a time.
- Popping or trimming a few of a sorted set's lowest members frees half their memory at once, and the rest with later writes to the set. At most 4,096 short names wait so.
- Reading a field, a length, or the items near a list's end takes one [snapshot](../docs/redis.md#reads), once the node has met the collection. Other reads of a large one take a second, and fetch their parts from that.

## When the buffers are full
Connections take turns to pass the limit, so each gets on, even if its client reads nothing until it has sent a whole pipeline. A slow one makes way after a second, and keeps what it has in the reserve.
If that is full, its commands wait after 10 s, until its client has read what it is owed.
A connection is closed only if it is in the way:
- The reserve is full too, so it cannot make way, and it moves less than 1 MiB in 10 s while others wait. Or it moves nothing in 10 s, or its pop sleeps.
- Another has waited for 10 s, and in 10 s its own client has sent or read less than a 64th of what it holds.
