# 3138. A claim never gets past many trimmed entries

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** With 400,000 entries pending and trimmed, each `claim` of one entry met the time limit, and changed nothing.

**Cause.** It dropped only as many dead deliveries in a round as it wanted live ones, copied the root in each round, and went on until it had a live one.

**Fix.** `RawStream::claim_live` goes from a dead delivery straight to the stream's next entry. It forgets 1,024 dead ones in a call, and writes once. Stopping there without the jump would not do: a worker's `claim` is followed by `take`, whose wait undoes the progress.

**Test.** `bug_3138_a_claim_passes_over_trimmed_entries_and_forgets_a_few` in `crates/redis/tests/redis/streams_by_both.rs`.
