# 1062. While one shard is rebuilt, a quiet node's Redis writes to all others wait

**Status:** fixed

**Found by.** A tester of the Redis gate, by reading, at d8bfe62d. 370d2925 does not have it.

**How it shows.** A home and its standby were killed. Keys of sound shards were read at once, but every write waited for the rebuild: half a second, at 1.5 million keys.

**Cause.** Since the fix of 835, a write waits for proof that the node serves. `Host::probe` gets that by reading one fixed key, whose shard may be the lost one.

**Fix.** The probe is a transaction on no key, whose empty record the cluster must acknowledge. To read the write's own key instead could wait for the connection's own `WATCH` turn.

**Test.** `a_write_needs_no_key_but_its_own`. It shows the cause, with no rebuild.

**Cost.** None known.
