# 1414. `EVALSHA` runs text that a guest has planted

**Status:** fixed

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it showed.** A guest stored other text under a script's digest. `EVALSHA` ran it, even after `SCRIPT LOAD` of the true script, until `SCRIPT FLUSH`.

**Cause.** Guests may write the keys of scripts, and stored text is not checked against its digest.

**Fix.** A hub takes no key of the Redis layer from a guest ([1411](1411-invisible-keys-keep-the-cluster-full.md)). And a text that does not have its key's digest counts as missing, so one that was planted earlier gives `NOSCRIPT`, and is replaced.

**Test.** `a_text_that_is_stored_under_anothers_digest_is_not_run` in `crates/redis/tests/redis/script_time.rs`, and `a_guest_cannot_write_the_keys_of_the_redis_layer` in `crates/harbor/tests/library/weak_spots.rs`.

**Cost.** `EVALSHA` takes the digest of its script, as `EVAL` does. A guest can still delete a script, which clients then send again.
