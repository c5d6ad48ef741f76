# 1211. A node takes passwords in the clear on an open address

**Status:** open

**Found by.** A reader of the project's records at 370d2925. Two [checks of the promises](../promise-checks.md) had failed on it.

**How it shows.** A cluster file with users, no TLS and no `insecure` may have its clients' ports on any address. Whoever sees that traffic reads passwords and backups.

**Cause.** `check_exposure` in `crates/harbor/src/config/mod.rs` asks only that those ports have a user.

**Proposed fix.** Demand TLS there too, unless the file says `insecure`. Such files then need an upgrade step.

**Test.** `a_password_is_not_taken_in_the_clear_on_an_open_address` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail.
