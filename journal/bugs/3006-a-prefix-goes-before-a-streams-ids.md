# 3006. `--prefix` goes before a stream's ids

**Status:** fixed

**Found by.** A tester of tables and one of users' daily work, each with a script.

**How it showed.** `--prefix copy:` refused any export with a stream. `--prefix 2 --overwrite` emptied the live stream, and gave it an id 630 years ahead. A stream's CSV export came back as plain keys.

**Cause.** Four lists named the kinds of collection, and two were written before streams.

**Fix.** `FileLine` names its collection through `collections` and `with_prefix`. The second takes the line apart field by field, so a further kind does not compile without it. A stream's CSV export is refused, as a queue's is.

**Test.** `bug_3006_a_prefix_goes_before_a_streams_name_and_csv_holds_no_stream` in `crates/cli/tests/operate/data/files.rs`.
