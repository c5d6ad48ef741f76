# 3000. A trim that removes nothing deletes live entries

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** With no fault: 1,000 entries, `trim_to(800)`, and then a `trim_before` that gave 0. `len` said 800, and a range had 600. Each further such call cost 200 more. If the tree was emptied so, the stream soon refused every write.

**Cause.** The second trim freed from the tree what the first had left there. The library saved the root only if its count was over 0, so the root went on saying that the tree's first 200 entries were dead.

**Fix.** No caller decides any more whether to save: [`RawStream::change` does](../stream-roots.md). The root's counts are held against the tree's before and after each removal. A stream that format 31 wrote is counted again when it is opened, so entries that were only hidden come back. Those that were freed are gone.

**Test.** `bug_3000_a_trim_that_removes_nothing_keeps_every_entry` and `random_operations_through_both_interfaces_lose_nothing` in `crates/redis/tests/redis/streams_by_both.rs`; `streams_that_format_31_spoiled_open_and_lose_no_more` in `crates/cli/tests/operate/old_directories.rs`.
