# 98. Tests that fail now and then, hang, or skip themselves

**Status:** fixed

**Found by.** Whoever traced the tests that failed now and then, at 86b2857.

**How it showed.** On a busy machine a full run failed 4 tests of 924. Repeats found more.

**Cause.** Several.

| Test | Cause | Change |
|---|---|---|
| Three of time limits | Harbor's fault: [bug 28](README.md) | None to the tests |
| Backups, and the rolling restart | A child's `SIGCHLD` interrupted a read of the tests' Redis client, which counted as a refusal | The client reads on |
| The rolling restart | It took a zombie first thread for an ended process, whose ports were still open | It waits for the last thread |
| The demo | A demo that falls behind keeps its logs, as documented | Only signs of overload are allowed, and then exactly the logs may remain |
| Python's three of Ctrl-C | In a background job they inherit an ignored `SIGINT`, and hung | The child restores the handler |
| Calls when the hub dies | A failure left its callers running for ever | They are stopped first |
| A dropped collection | It unwrapped `SnapshotLost`, which is transient | It uses `save_backup`, which starts over |
| Four of power cuts | Any error in mounting made them skip, in CI too | With `CI=true` they fail |

**Fix.** As in the table. And `scripts/test.sh` ends any program of tests after 40 minutes, by when it has named the test that hangs.
Two tests of procedures failed 3 times in 36 with 32 tests at once on two cores, perhaps because the hub moved. They are unchanged: that cause is only inferred, and to begin again after a view change would hide a procedure that ends the view.

**Test.** The tests themselves. [Another reader](../changed-tests.md) judged whether each is as strict.

**Review.** Read, and the changed tests of `operate` and the demo's were run. Two had become looser, and were tightened: the new client did not wait for the node to accept it, and the demo could fall behind on a quiet machine.
The load average does not show stolen processors, so the demo's test now watches the machine while the demo runs.

**Cost.** CI needs a machine that may mount FUSE and loop devices.
