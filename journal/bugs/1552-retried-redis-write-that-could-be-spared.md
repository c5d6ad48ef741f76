# 1552. Two kinds of retried Redis write still count twice, though they need not

**Status:** open

**Found by.** A second reader, in what the fixes of [1312](1312-request-at-an-outages-start-counts-twice.md) and [1313](1313-rest-of-a-slow-pipeline-runs.md) left.

**How it shows.** A request waits for its keys as a fault begins. Its client gives up and sends it again, and both commit.
Or a pipeline is refused halfway, and then stalls for 1 s or goes on for 10 s. The node closes the connection, and a stock client sends all of it again, with the part that had run.

**Cause.** Proof of service is asked for before a request is submitted, and not as its record leaves. And the close goes by a timer.

**Proposed fix,** not tried. [Ask for the proof in the core](../abandoned-requests.md#where-the-proof-is-asked-for). Close no connection while its pipeline still arrives.

**Test.** None. It was only read, and has not been seen.
