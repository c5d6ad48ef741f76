# 3137. A large read fails with `TooLarge`, though it has lost few snapshots or none

**Status:** open

**Found by.** Testers of recorded histories and of the clients, on real processes.

**How it shows.** A transaction only reads, and discovers over 50,000 keys. It is refused in three ways:
1. Its first few keys are busy. That failed 4 reads of 85.
2. It computes for over 12 s between two reads, within its time limit. That fails every time.
3. A flush of any database, or a script with `KEYS`, holds it up once.

**Cause.**
1. Runs that are lost to plain conflicts count as lost snapshots, since `member/long_reads.rs::begin_long_read` goes by the number of retries.
2. A kept snapshot lapses after the longest turn without use (`hub/snapshots/kept.rs`), but a long read has more time than that.
3. `member/waiting.rs::reopen` has every woken transaction lock its reads, also one that was only held up. One that locks cannot read long. So a declared reader then delays writers too.

**Proposed fix,** not tried. Count lost snapshots apart. Have the member renew a snapshot while its body has time left. Give a transaction that was only held up the reads that it came with.

**Test.** `bug_3137_a_read_that_was_held_up_may_be_of_any_size` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail. It shows the third way. The other two have no test.
