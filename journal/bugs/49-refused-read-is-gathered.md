# 49. A read that is too large is gathered at the hub before it is refused

**Status:** open

**How it showed.** One `EXISTS` named 450 values of 1 MB at other hubs. It was refused, but its hub had grown by 430 MB. One command can so move 10 GB.

**Cause.** The directory never sees a value, and the hub weighs a turn only when all its objects have come (`hub/turns/mod.rs::offer`). Even a dropped turn must gather them (trap 9). They stay until they are evicted.

**Tried.** Nothing yet: neither fix is small. The hub could drop the turn once what has come is over the limit, and send each further object home as it arrives. A turn would then have to leave its wait queues one by one. Or a request could ask for sizes first, which changes the protocol.

**Test.** `a_read_that_is_too_large_is_refused_before_all_of_it_has_come` in `crates/sim/tests/refusals.rs`, expected to fail.

**Cost.** None known.

**Known issue.** A transaction that names far more than 64 MiB is refused only once all of it has come to one hub, which needs the memory for that. Do not name thousands of large values in one command.
