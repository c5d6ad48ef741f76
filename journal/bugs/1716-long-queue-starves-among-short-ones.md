# 1716. A new guest's first write waits for as long as other guests' load lasts

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 590cc3e9.

**How it showed.** Six guests started, and kept 2,000 writes of 60 keys in flight each. A seventh's one write, to a key that nobody used, took 51 s, while 61,000 later ones committed.

**Cause.** A node's first transactions all read the marker of a restore, so thousands queued at the hub for that object's share. Shares took turns, and that queue got one turn among thousands. Each newcomer went behind it.
Any key that a burst reads, and that later load does not, would do the same.

**Fix.** Every other place goes to the share whose waiter is oldest (`admission/shares.rs`). The rest still go round.

**Options,** weighed by reasoning. To exempt the marker would mend only that key. To go by age alone would put a short queue behind all of a long one.

**Test.** `short_queues_that_keep_coming_take_only_half_of_the_places_from_an_older_long_one` in that file.

**Cost.** Beside an older backlog whose share has room, a short queue gets half as many turns.
