# 1716. A new guest's first write waits for as long as other guests' load lasts

**Status:** open

**Found by.** A tester of the clients, on real processes at 590cc3e9.

**How it shows.** Six guests started, and kept 2,000 writes of 60 keys in flight each. A seventh's one write, to a key that nobody used, took 51 s, while 61,000 later ones committed.

**Cause.** A node's first transactions all read the marker of a restore. A request counts against the share of every object that it reads, even while it waits for another.
So a burst fills the marker's share, thousands queue for it at the hub, and each newcomer goes behind them. That queue moves only as fast as a few of them get their other objects. Any key that a burst reads does the same.

**Tried.** We first blamed the order of shares, in which that queue got one turn among thousands. Now every other place goes to the share whose waiter is oldest (`admission/shares.rs`), and a short queue gets half as many turns beside an older one.
That bounds the wait of a share that has room, as `short_queues_that_keep_coming_take_only_half_of_the_places_from_an_older_long_one` shows. But this share has none: on real processes the write still took 57 s.

**Proposed fix,** not tried. Count a request that writes only against the shares of what it writes, unless it is known to wait for an object that it reads. Or have the core exempt the marker, which mends only that key.

**Test.** `a_write_does_not_wait_behind_a_burst_that_only_reads_the_same_key_and_waits_for_others` in `crates/sim/tests/guest_bounds.rs` is expected to fail.
