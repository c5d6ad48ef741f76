# 1716. A new guest's first write waits for as long as other guests' load lasts

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 590cc3e9.

**How it shows.** Six guests started, and kept 2,000 writes of 60 keys in flight each. A seventh's one write, to a key that nobody used, took 51 s, while 61,000 later ones committed.

**Cause.** A node's first transactions all read the marker of a restore. A request counts against the share of every object that it reads, even while it waits for another.
So a burst fills the marker's share, thousands queue for it at the hub, and each newcomer goes behind them. That queue moves only as fast as a few of them get their other objects. Any key that a burst reads does the same.

**Tried.** We first blamed the order of shares, in which that queue got one turn among thousands. Now every other place goes to the share whose waiter is oldest (`admission/shares.rs`), and a short queue gets half as many turns beside an older one.
That bounds the wait of a share that has room, as `short_queues_that_keep_coming_take_only_half_of_the_places_from_an_older_long_one` shows. But this share has none: on real processes the write still took 57 s.

**Fix.** At the hub each guest has its own share of an object that it reads (`Waiting::shares` in `admission/queue.rs`). So it waits behind nobody else's readers, and members do not wait behind its own.
Seats share 64 such lanes, which leave a fifth of the places if they fill together. Members' requests are counted as before.

**Options,** by reasoning. If a writer's reads were not counted, the readers of one busy key could take every place. To exempt the marker mends only that key. Taking the queue's members in turn does not help while the share's users are stuck.

**Test.** `a_write_does_not_wait_behind_a_burst_that_only_reads_the_same_key_and_waits_for_others` and `guests_that_all_read_one_busy_key_leave_places_for_others` in `crates/sim/tests/guest_bounds.rs`. On real processes the write took 0.1 s, against 49 s.

**Cost.** Many guests that read one busy key in their turns may have four fifths of a hub's places, where they had a seventeenth. Bursts that come in turn and read a few such keys [can take them all](1985-guests-bursts-take-every-place.md).

**What is left** is in [1971](1971-member-waits-behind-a-burst-of-readers.md).
