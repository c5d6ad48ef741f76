# 816. `restore --overwrite` deletes a live key whose namesake in the file has expired

**Status:** fixed

**Found by.** It was a recorded cost of [275](275-expired-key-in-a-backup-deletes-a-live-one.md). A tester who followed leads showed it at 370d2925.

**How it showed.** A lease was backed up and expired, and its name was written anew. After the restore the key had neither value. And if the backup's node had a fast clock, a key of the file that was alive replaced nothing.

**Cause.** Whether an entry had expired was decided when the backup began, and stored in the file.

**Fix.** Backups judge no expiry now, and the old mark is ignored. An entry that has expired when it is written replaces no key that outlasts it (`Attempt::write_entry`).

A review proposed one time for the whole restore, that of its start. But a restore may be resumed a day later, and would then delete live keys again. So each write reads the clock.
Then a repeated step on a slower clock could write a root whose parts the first try had made garbage. So the marker keeps the latest time by which a collection was dropped. Comparing the two expiries, and not the stored one with a clock, keeps the other half of the verdict the same in a repeat.

**Elsewhere.** A salvage marked keys by the clock of its machine in the same way, and does so no longer.

**Test.** `a_key_that_has_expired_since_a_backup_replaces_nothing` and `a_key_that_only_a_fast_clock_took_for_expired_is_restored` in `crates/harbor/tests/library/backups.rs` failed before. `a_repeat_on_a_slower_clock_writes_no_root_whose_parts_are_garbage` in `backup/attempt.rs` fails without the marker's time.

**Cost.** The marker has eight more bytes from format 30 on. The restoring node's clock judges, as that of any node that reads a key does. A key that is restored with a moment left replaces its namesake, and then expires.
