# 884. A restore from a pipe shuts all clients out

**Status:** fixed

**Found by.** A tester of the guards against bad input.

**How it showed.** A sound backup is piped to `harbor restore --overwrite /dev/stdin`. The restore begins, and then fails with "it is not a backup". Every client is refused until `--abort`, or a restore from a file.

**Cause.** The check reads the pipe to its end. The path is opened again only after the cluster has been closed to clients.

**Fix.** `check_rereadable` refuses what is neither a regular file nor a block device, before the first step of the command's restore and of the library's. `--check` still takes a pipe.

**Test.** `a_restore_from_a_pipe_is_refused_before_it_shuts_anybody_out` in `crates/cli/tests/operate/odd_input.rs` fails without the fix. The tester's script no longer shows the bug.

**Cost.** None.
