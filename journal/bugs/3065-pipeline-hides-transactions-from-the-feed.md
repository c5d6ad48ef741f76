# 3065. Pipelined transactions vanish from the feed

**Status:** fixed

**Found by.** A tester of the feed and messages, at 4d2deb90.

**How it showed.** Five blocks in one write set a key twice, deleted it, and raised a counter twice. The feed had only the counter's last value.

**Cause.** A pipeline's jobs share a transaction, and the feed compares only a transaction's two ends.

**Fix.** Each command that may write claims what it could change of a watched key: all of it, one field or member, or only an end. A job that meets an earlier job's claim is taken back, and goes first in the next transaction. A script claims by the commands that it calls, so its undeclared keys count too.

That alone left the last two blocks in the wrong order, since a commit's changes have none. So a block or a script that changes a watched key also has its commit to itself.

So a pipeline that changes one watched value again and again now takes a commit for each change. Plain commands that append, or write different keys, fields or members, still share one. `TABLE.SET` claims the whole table, since a key has several spellings. To describe each job by itself would keep the one commit, but a record would then have to carry every state between them.

A run looks at the watched prefixes as it begins. So a pipeline that is running just as a prefix begins to be watched may still come as one commit.

**Test.** `bug_3065_no_command_of_a_pipeline_hides_another` and the two after it, in `crates/redis/tests/redis/feed.rs`.
