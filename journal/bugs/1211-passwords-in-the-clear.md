# 1211. A node takes passwords in the clear on an open address

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. Two [checks of the promises](../promise-checks.md) had failed on it.

**How it shows.** A cluster file with users, no TLS and no `insecure` may have its clients' ports on any address. Whoever sees that traffic reads passwords and backups.

**Cause.** `check_exposure` in `crates/harbor/src/config/mod.rs` asks only that those ports have a user.

**Fix.** Every port beyond loopback needs TLS, unless the file says `insecure`. `harbor_redis::serve_on` had its own copy of the rule, and now asks `Config::check_port`.

**Test.** `a_password_is_not_taken_in_the_clear_on_an_open_address`, and `a_node_listens_beyond_loopback_without_tls_only_when_told_to`, which had asserted the bug.

**Cost.** Such a file needs an upgrade step.
