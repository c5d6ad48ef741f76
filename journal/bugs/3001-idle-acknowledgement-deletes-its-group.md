# 3001. An acknowledgement that gives 0 deletes its group

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** After one transaction had added over 1 MiB, a worker acknowledged an entry a second time. The group was gone, finished entries were delivered again, and the stream's first entry was hidden.

**Cause.** As in [3000](3000-idle-trim-deletes-live-entries.md). The group's record was taken out of the tree, to be put in a root that was not saved.

**Fix.** [The same](../stream-roots.md), and such an acknowledgement now writes nothing. In a stream that was spoiled so, the hidden entry is back at once. Where the group had come to is lost, but a new one of its name has its consumers and pending entries ([4054](4054-spoiled-stream-stops-exports.md)).

**Test.** `bug_3001_an_acknowledgement_that_gives_0_keeps_its_group` in `crates/redis/tests/redis/streams_by_both.rs`; `a_stream_whose_tree_was_written_without_its_root_opens_and_loses_no_more` in `crates/harbor/src/tree/stream/tests.rs`.
