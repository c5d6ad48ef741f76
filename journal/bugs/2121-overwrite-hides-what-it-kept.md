# 2121. `restore --overwrite` says "Restored" of a state that never existed

**Status:** fixed

**Found by.** A trial as a new user, who tried it as an undo.

**How it showed.** The indexes went back to the backup's, and 100 newer records stayed, in no index. The command said only "Restored".

**Cause.** It keeps the keys that the file lacks, as is documented, and nothing counted them. The only way to a backup's state was a new cluster: `FLUSHALL` lets clients in between, and leaves the tokens.

**Fix.** A restore says how many keys it kept, and `--exact` deletes all first. [The journal](../backups.md#exactly-the-backups-state) has the options.

**Test.** `bug_2121_a_restore_says_how_many_keys_it_kept_and_an_exact_one_keeps_none` in `crates/cli/tests/operate/backup.rs`. Those in `crates/harbor/src/backup/existing.rs` interrupt it.

**Cost.** Before it lets clients in, a restore that may have kept keys walks over all keys, and reads its file once more. One into an empty cluster does neither.
