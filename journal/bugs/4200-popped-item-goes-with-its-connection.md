# 4200. A popped item is lost with a connection that breaks before the reply

**Status:** limit

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** A Redis client pops an item, and it or its connection dies once the pop has committed. The item is in no list, and with no client. Celery's own transport [loses jobs so](../streams.md#job-queues-under-faults): 14 of 3,674 when workers were killed, and 14 of 3,907 on Redis.

**Why no design mends it.** A plain pop has no acknowledgement. A client that dies just before it reads the reply sends the same bytes as one that dies just after it has acted on it. To put the item back would deliver it twice in the second case, which a pop must not do. [The manual](../../docs/limits.md#retries-without-a-token) states the limit, and the commands that avoid it.

**Test.** None. The two cases cannot be told apart, so no test can ask for different outcomes.
