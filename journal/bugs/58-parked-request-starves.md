# 58. One `INCR` starves behind backlogs on other keys

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** 180 clients each wrote one of three berths, and a ledger. One more wrote only the ledger. It waited 70 s, while 12,170 later writers of the ledger committed.

**Cause.** A request is parked under one object, and left only when that object's wait queue was not full. Requests that were parked under other objects, or were never parked, joined that queue however full it was. Nothing aged.

**Fix.** A full wait queue counts the turns that overtake those parked under its object. Once that has gone on for a hundred trips, a second by default, one parked request may join for each of them (`QueueEstimate::room`). So the two sides take turns, whoever the overtakers are.
A first trial served the queue once a second regardless. That drained a backlog at a request or two a second, and also fed queues that were merely stuck.

**Test.** `writers_are_not_starved_by_backlogs_on_other_objects` in `crates/sim/tests/starvation.rs`, with one writer and then a backlog of 400. Without the fix the one starves.

**Review.** A second reader ran the story with 12 cells, and with readers among the starved and among the crowd. A lone writer or reader waited 1.1 s at most. Both first reproductions no longer show: on real processes the `INCR` took 1.1 s.

**Cost.** While others keep a queue full, it may be about twice as long as before, so their waits grow. Not measured.
