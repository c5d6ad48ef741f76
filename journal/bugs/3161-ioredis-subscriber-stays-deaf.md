# 3161. After an outage, a stock ioredis subscriber is deaf for good

**Status:** fixed

**Found by.** A tester of public reports and stock clients, at 4d2deb90.

**How it showed.** Its node ran for 12 s without a majority, and answered its `SUBSCRIBE` with `TRYAGAIN`. ioredis 6 forgot its channels, and ioredis 5 exited.

**Cause.** Redis never refuses a subscription, so ioredis asks only once. It does send again what a broken connection has left unanswered.

**Fix.** A subscription that a fault prevents gets no reply, and its connection is closed. To hold it until the outage ends would work too, but would keep a client behind a proxy from trying another node.

**Test.** `bug_3161_a_subscription_that_a_fault_prevents_is_closed_with_no_error` in `crates/redis/tests/redis/channels.rs`.
