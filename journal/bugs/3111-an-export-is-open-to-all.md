# 3111. A new export is open to all local users

**Status:** fixed

**Found by.** A tester of guards, with a script.

**How it showed.** With the usual umask it had the mode 644, beside a backup with 600.

**Cause.** It asked for 666. The umask also cut an existing file's 664 to 644.

**Fix.** A new file has 600, and one that is replaced keeps its mode. `--out /dev/stdout >> log` now adds to that file, which it replaced.

**Test.** `bug_3111_a_new_export_is_closed_to_others_and_an_old_one_keeps_its_mode` in `crates/cli/tests/operate/data/files.rs`.
