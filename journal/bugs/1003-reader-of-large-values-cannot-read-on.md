# 1003. A reader of large values can never read on in a snapshot

**Status:** fixed

**Found by.** A tester of the commit path.

**How it shows.** A guest declared 36 values of 1 MB, and then read 200 undeclared keys. That took 30 s on an idle cluster, and all the values were sent 201 times.

**Cause.** That of [bug 1000](1000-reader-of-large-values-takes-locks.md): each request for a snapshot is left short, and becomes a turn.

**Fix.** That bug's. A kept snapshot, and each further piece of one, is gathered in the same way.

**Test.** `a_reader_of_large_values_reads_on_in_a_snapshot` in `crates/sim/tests/readers/large.rs`.
