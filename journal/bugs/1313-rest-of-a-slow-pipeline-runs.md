# 1313. The rest of a refused pipeline runs if it comes slowly

**Status:** open

**Found by.** The author of the fix of [837](837-resent-pipeline-is-applied-twice.md), by reading.

**How it shows.** A client stalls for over 50 ms exactly between two requests of a pipeline, or sends one for over a second. The first part gets `TRYAGAIN`, and the rest runs. If it sends the whole again, the rest counts twice.

**Cause.** The protocol does not say where a pipeline ends, so the node [goes by a pause](../abandoned-requests.md#the-end-of-a-refused-pipeline).

**Proposed fix,** not tried. Close the connection after a refusal. Every client would then have to connect again.

**Test.** None. It was only read, and has not been seen.
