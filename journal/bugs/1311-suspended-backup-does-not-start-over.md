# 1311. A backup that is suspended for a minute fails, and does not start over

**Status:** open

**Found by.** A tester of the operator's tools, who saw it once, at 370d2925.

**How it shows.** The command was stopped for 65 s. It then said that the file was cut short, and gave up. The older backup was kept.

**Cause.** When the node gives up on its reader, `stream_from` ends the body as if it were complete. The command starts over only after a broken stream.

**Proposed fix,** not tried. Abort the body with an error.

**Test.** `the_stream_of_a_node_that_has_given_up_on_its_reader_ends_with_an_error` in `crates/harbor/src/http/backup/save.rs` is expected to fail. It has only the node's end, and does not wait the minute.
