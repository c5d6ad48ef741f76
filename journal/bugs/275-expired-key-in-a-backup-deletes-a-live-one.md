# 275. `restore --overwrite` deletes a live key, if one of that name had expired before the backup

**Status:** fixed

**Found by.** A tester of the operator's tools, at 4fd519db.

**How it showed.** Twenty leases expired, a backup was taken, and the leases were taken anew. A restore over them deleted them, though they were no part of the state that was saved. With one `EXISTS` before the backup they stayed.

**Cause.** A backup holds the expired keys that nobody has deleted yet, so that a fast clock on its node loses nothing. A restore wrote them over whatever was there.

**Fix.** The backup marks each key that had expired when it began (`api/scan.rs`). A restore writes such a key only where nothing is stored, and otherwise puts its parts on the garbage list (`backup/attempt.rs`).
Deleting them before the backup, as a snapshot does, would let a backup on a node with a fast clock destroy live keys.

**Test.** `a_key_that_had_expired_before_a_backup_replaces_nothing` in `crates/harbor/tests/library/backups.rs` fails without either part.

**Review.** A second tester reran the first case, which lost no key. 7,500 expired keys of five kinds, most of them large collections, were restored over live and missing ones, with repeats and kills: no value was wrong, and the garbage went.
That tester found [bug 279](279-restore-ends-a-loaded-script.md), and showed the cost of a fast clock, below. We kept the fix, since the old loss needed no fault.

**Cost.** The mark uses a field that backups had left empty, so no format changes. Older backups have none, and an older release passes over it: they behave as before.
If the backup's node has a fast clock, a key that had less time left than the error counts as expired, and replaces nothing either, where it did before. A key that expired after the backup began is part of it, and still deletes a live one. The count of a backup's keys includes the expired ones.
