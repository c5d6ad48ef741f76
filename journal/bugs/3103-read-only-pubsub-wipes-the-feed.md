# 3103. A read-only user's `PUBSUB` publishes, and so wipes the feed

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** After 300 `PUBSUB NUMSUB`s with a name of 1 MB, the feed had dropped ten changes of half a minute ago.

**Cause.** The question and the answers were messages, which the node published in its own name. They were durable, and counted towards what the feed keeps.

**Fix.** They are [letters](../redis-bounds.md#the-census) between the nodes, which are in no log. That is a new message of the protocol, in format 32. Answers come in pages, so a node may now have over 1 MiB of names.

A node still writes its id into the roll when it gets its first subscriber, whoever that is. That is at most two small writes in 5 s, and the feed has no note of them.

**Test.** `bug_3103_a_census_of_any_size_publishes_nothing` in `crates/redis/tests/redis/census.rs`.
