# 199. A restore whose file is replaced leaves keys of the other backup

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** The next backup replaced the file just after `restore` had checked it. The restore failed, as it should. Given a copy of the first backup, it then said "Restored", and the cluster had keys of both.

**Cause.** It opened the file again, wrote all that it read, and only then compared the whole with what it had checked. The repeat went on with that attempt.

**Fix.** No frame is written unless it is known to belong to the backup that was checked (`read_backup`). That holds for the command and the library, and if the file is overwritten in place.

**Test.** `nothing_is_restored_from_a_file_that_was_replaced_after_it_was_checked` in `crates/harbor/tests/library/backups.rs` fails without the fix. The tester's script holds.

**Review.** A tester replaced, overwrote or truncated the file in 30 rounds. The old build mixed keys in 7, and this one in none.

**Cost.** A restore reads its file three times, not twice. `Reader::must_have_been` is gone.
