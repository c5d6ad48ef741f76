# 261. Of two `cluster down` at once, one may fail

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** It said "No such file or directory", though every node had stopped. With `--release-ports` it then kept the ports.

**Cause.** Each looked whether the file of faults was there, and then removed it. The other could remove it in between.

**Fix.** A file that is gone already is no error.

**Test.** `downs_that_overlap_do_not_fail_each_other` in `crates/cli/tests/operate/cluster.rs`. Without the fix it failed in each of six runs.

**Review.** A tester ran three `down` at once, three times, and the test 159 times. Nothing failed.

**Cost.** None.
