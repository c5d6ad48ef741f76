# 904. A salvage calls a whole state lost, and reads a wrong file whole

**Status:** fixed

**Found by.** Two testers at 370d2925, one of bad input and one who followed leads.

**How it showed.** A cluster that was killed before a restore's first key was salvaged whole, with the verdict "Writes are lost". And a stray file of 1 GiB among the sources took as much memory before it was refused.

**Cause.** Any marker counted as half a restore, whatever its phase. A file of tables was read before its heading was looked at.

**Fix.** In the phase `Closing` nothing has been written, so that marker is passed over. The heading is read first.

**Test.** `a_restore_that_has_only_shut_clients_out_leaves_a_whole_state` in `crates/harbor/src/backup/salvage.rs`, and `a_file_that_holds_no_tables_is_refused_by_its_first_line` in `crates/harbor/tests/library/salvage.rs`.

**Cost.** None. From the phase `Loading` on, nothing records whether a key has been written yet, so the verdict stays on the safe side.
