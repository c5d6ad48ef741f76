# 1552. Two kinds of retried Redis write still count twice, though they need not

**Status:** fixed

**Found by.** A second reader, in what the fixes of [1312](1312-request-at-an-outages-start-counts-twice.md) and [1313](1313-rest-of-a-slow-pipeline-runs.md) left.

**How it shows.** A request waits for its keys as a fault begins. Its client gives up and sends it again, and both commit.
Or a pipeline is refused halfway, and then stalls for 1 s or goes on for 10 s. The node closes the connection, and a stock client sends all of it again, with the part that had run.

**Cause.** Proof of service is asked for before a request is submitted, and not as its record leaves. And the close goes by a timer.

**Fix.** A write whose run begins when the cluster has answered none of its node's clients for 500 ms first waits for a confirmation, which writes nothing (`session/batch.rs`). It can be withdrawn until that comes.
A request whose keys come within the outage's first 500 ms still commits, as one whose record had [just left](1553-retry-without-a-token.md) does.

To confirm after every wait would hold a hot key for an epoch at each write, and the queue would feed itself. A node under that load has answers all the time, so it confirms nothing.

The second case cannot be mended: it is [1621](1621-stalled-pipeline-is-broken.md).

**Test.** `a_write_that_has_waited_for_its_key_into_an_outage_can_be_withdrawn` in `crates/redis/tests/redis/refusals.rs`.

**Cost.** One more epoch, with its keys held, for a write that has waited for 500 ms on an otherwise idle node.
