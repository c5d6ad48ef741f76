# 1311. A backup that is suspended for a minute fails, and does not start over

**Status:** fixed

**Found by.** A tester of the operator's tools, who saw it once, at 370d2925.

**How it shows.** The command was stopped for 65 s. It then said that the file was cut short, and gave up. The older backup was kept.

**Cause.** When the node gives up on its reader, `stream_from` ends the body as if it were complete. The command starts over only after a broken stream.

**Fix.** If any bytes could not be sent, the body ends with an error, so the connection breaks and the command starts over. That holds for saved tables too.

**Test.** `the_stream_of_a_node_that_has_given_up_on_its_reader_ends_with_an_error` in `crates/harbor/src/http/backup/save.rs` failed before. It has only the node's end, and does not wait the minute. A real command that was stopped for 70 s failed before, and now starts over and ends.
