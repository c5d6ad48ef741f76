# 732. A stall drops the requests of a client that had closed long before it

**Status:** fixed

**Found by.** `a_node_that_serves_runs_all_that_a_client_sent_before_it_closed_however_long_that_takes`, once, at a load of 120. That output is lost.
Stopping the test's process for 0.7 s, some 2 to 3 s after its start, failed it in 3 runs of 3. Six copies that shared one busy core all passed.

**How it showed.** A client sent 20,000 commands and closed its sending half. From the stall on, each got `TRYAGAIN`. Nothing that was acknowledged was lost, but a client that does not read would never know.

**Cause.** A node that was out of service gave up every closed connection, whenever it had been closed.

**Fix.** A connection whose requests have taken 20 ms looks whether it is closed, and again after twice as long each time. If so, it makes one read. If that is answered before any outage, the client cannot have given up on one, and is never dropped.

**Test.** `a_pause_drops_only_the_clients_that_may_have_closed_because_of_it` in `crates/redis/src/session/tests.rs`. The simulator's connections do not look.

**What is left.** An outage that begins between the close and that answer still drops the client. The kernel does not say when a close came.
So does one that is just over when a close arrives from behind more input than the socket holds. The test's pipeline is so long, and a stall that ends as its key is freed still fails it, at reply 12,116. That cause is inferred.

**Cost.** One timer for each batch of input that has to wait. It was not timed.
