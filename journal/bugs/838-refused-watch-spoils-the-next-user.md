# 838. A refused `WATCH` spoils the blocks of a pooled connection's next users

**Status:** fixed

**Found by.** A tester of clocks and stock clients, at 370d2925.

**How it showed.** Long after a restore, a plain block got `TRYAGAIN`, and the next nil.

**Cause.** A `WATCH` that got `TRYAGAIN` barred the next `EXEC` for ever. Stock clients send no `UNWATCH` then.

**Fix.** It bars only a block that was begun before the client could read the refusal, or that names one of its keys. The latter gets errors, and never nil.

A first version let every later block run. That brought back [bug 17](17-refused-watch.md) for a client that does not look at the reply to its `WATCH`, which sends the same bytes as a pool's next user.

**Elsewhere.** A refused `EXEC` left its keys watched for whoever came next. They now guard only the same block, or one that names a watched key, so a next user's block on such a key can still get nil. A `WATCH` that is itself wrong still bars the next `EXEC`.

**Test.** `a_refusal_spoils_no_block_of_the_next_user_of_the_connection`. Two tests of faults and the simulator had a client ignore that error. One is unchanged, and the other now sends its block with the `WATCH`. `a_block_on_the_key_of_a_refused_watch_gets_an_error` has what that one lost, and the simulator checks that a next user gets no nil.

**Cost.** A program whose block names none of the watched keys must look at the reply to `WATCH`, unless it sends the block with it. A next user's block on such a key gets an error.
