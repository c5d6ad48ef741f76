# 1317. After a pause, a reader can be told too short a time to live

**Status:** open

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A reader is paused on its snapshot while another renews a lease. `time_to_live` or `PTTL` then says less than the lease ever had left. It never says more.

**Cause.** It subtracts the present from an expiry that is as old as the snapshot.

**Proposed fix,** not tried. Take the key's turn if the snapshot is old. Such a reader would wait for writers.

**Test.** `a_paused_reader_is_told_a_time_to_live_that_the_key_has_had` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail. It was seen only there. `PTTL` was only read.
