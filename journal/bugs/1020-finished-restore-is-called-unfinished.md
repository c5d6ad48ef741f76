# 1020. A restore that has ended is called unfinished

**Status:** fixed

**Found by.** A tester of backups and restores, at 370d2925.

**How it showed.** The answer to the last step was lost. The command said that clients were refused until it was run again. They were served, and running it again undid a write.

**Cause.** Every error after the beginning got one advice, also that of the last step, whose outcome is unknown. The runbook advised a repeat even where clients were served.

**Fix.** That step has its own advice, `--abort`, which is right whichever way it went: all is written, so it either does what the step would have, or nothing. The runbook says the same.
The cluster could remember the last backup that it finished, and refuse that. But to restore one file twice is a proper use, and the two commands are the same.

**Elsewhere.** The first step already says that its outcome is unknown. The library's `finish` returns `Unknown` itself.

**Test.** `a_restore_is_to_be_run_again_only_if_clients_are_certainly_shut_out` in `crates/harbor/src/http/backup/restore.rs`.

**Cost.** None.
