# 3005. Each run of a queue's import repeats its first jobs, and a stream's loses entries

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** 30,000 jobs were imported beside a worker. Each run stopped after 10,000, and called itself safe to repeat, so three runs gave those out three times. `--overwrite` of a stream beside a writer left 10,000 of its 30,000 entries.

**Cause.** The import knew its progress only by the live queue's length, or the stream's last id, which others change. It emptied the stream in its first batch, and could then add nothing before the writer's entry.

**Fix.** Each batch of a queue stores its place under a key `harbor:import:DIGEST`, which the import deletes at its very end. A later run goes on from there. That costs a visible key for each queue while the import is unfinished.

A stream is overwritten entry by entry, wherever the ids fall, and then loses the entries that it had at the start and the file lacks. Its last id no longer goes back. [The design](../loads.md) has the other options.

**Test.** The three tests named `bug_3005_...` in `crates/harbor/src/records/tests.rs`.
