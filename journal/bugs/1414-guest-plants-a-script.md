# 1414. `EVALSHA` runs text that a guest has planted

**Status:** open

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** A guest stored other text under a script's digest. `EVALSHA` ran it, even after `SCRIPT LOAD` of the true script, until `SCRIPT FLUSH`.

**Cause.** Guests may write the keys of scripts, and stored text is not checked against its digest.

**Proposed fix,** not tried. Check the digest when the text is read.

**Test.** `a_guest_cannot_write_the_keys_of_the_redis_layer` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail. It shows only the planting.
