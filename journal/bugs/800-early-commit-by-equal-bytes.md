# 800. `commit_retaining` says `Ok` for writes that never committed

**Status:** fixed

**Found by.** A tester of the Rust library, by reading, at 370d2925.

**How it showed.** Two bodies each added one to a counter, committed that early, and returned the number. Both were acknowledged with the same one. It was enough that one body worked for as long as its turn lasts.

**Cause.** As its early record leaves, a run is given its own writes. If that record was then revoked, fenced or lost with its hub, the run was judged by value in its next turn. A rival had written the same bytes, so the run went on. The library made the same guess to tell a refusal from a commit.

**Fix.** A run outlives a record with writes only by that record's acknowledgement. `Txn::lose_record` outdates any other, and two assertions stand behind that. The core now says when writes were refused (`Handing::Refused`), and the library compares no bytes.

To keep the old values, compare with those and send the record again would save a run. But a void record may have been accepted, and a rival may have put the old bytes back, so the writes would be applied twice.

**Elsewhere.**
- `stop_slow_borrowers` and `lose_session` void records that the hub may have accepted. Both pass through `lose_record`, so the run starts over, and its early writes may stand, as the reference says.
- `may_have_written` leaves out early writes, so a caller may get `Unavailable` while they are in doubt. That stays: they are no part of the transaction, and acknowledged ones stand after any failure too.
- A `WATCH` turn keeps its receipts, since its next run must know what became of the last one's record.

**Test.** `a_revoked_early_commit_is_not_taken_for_a_rivals_equal_one`, and its two neighbours for a fenced member and a dead hub. Simulated bodies could not commit early, and now can.

**Cost.** One more run for a body whose early record is lost, even one that only deleted an expired key.
