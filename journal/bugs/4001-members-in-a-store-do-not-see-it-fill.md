# 4001. Members in a store do not see their disk fill

**Status:** fixed

**Found by.** The first random runs on finite disks.

**How it showed.** With large epochs, a store filled its disk while its members still reported ample room. Where k is 1, they also took data that would not fit if they had to write for themselves.

**Cause.** Such a member writes nothing, so it measured its room only once a second, or when it followed its store after 112 epochs. It counted a slice that all members share as if trimming would give that back to each. And a keeper left up to half of each segment unused, however short the disk.

**Fix.** The hub has a member follow its store whenever the log has taken a 32nd of its room, and after each trim if that is short. A member counts only its part of a shared slice. A keeper fills its segments to the end where room is short.

So three to six nodes in one store may refuse new data sooner than they did, though not on disks of the advised size.

**Test.** `no_node_stops_on_disks_of_two_to_four_shares` in `crates/sim/tests/random.rs`.
