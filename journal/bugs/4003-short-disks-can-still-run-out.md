# 4003. A cluster on short disks can still use up its room, and then waits

**Status:** open

**Found by.** The random runs on finite disks, in 4 of the 400 seeds from 1000 on: 1038, 1091, 1255 and 1305. It was not seen on real processes.

**How it shows.** No node stops, and nothing is lost. But writes are neither taken nor refused, or a restarted node does not catch up, until somebody makes room. Three of the seeds have stores. Three had filled their disks until new data was refused, and the other had the feed on and many power cuts.

**Cause,** by reading, and by traces of earlier seeds. These four were not traced. Each view leaves up to two partly used segments in a store, and a step that a view cuts short has written without freeing. The reserve is two segments and an eighth of a share, so many views in a row can use it up. Small segments make that likelier, since the padding of epochs then counts for more.

**Proposed fix,** not tried. A keeper on a short disk allocates nothing ahead, and the reserve grows with the tenures that the log still needs.

**Test.** `bug_4003_a_cluster_on_short_disks_never_waits_for_room` in `crates/sim/tests/random.rs` is expected to fail.
