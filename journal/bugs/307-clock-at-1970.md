# 307. With TLS, a clock at 1970 shuts a node out

**Status:** fixed

**Found by.** A stress test, at 7147bca1.

**How it showed.** A host that booted at 1970 logged "certificate not valid yet", and stayed down. Two such hosts of three kept a cluster from starting.

**Cause.** Certificates began in 1975, which is `rcgen`'s default, and `rustls` checks that against the wall clock.

**Fix.** A certificate that seems too new is checked again as of its own start (`crates/harbor/src/tls/verifier.rs`). That covers links, signed packets and the `harbor` command, with certificates that exist already.
A floor of 1975 would have left out those of an operator's own authority. New certificates begin in 1970, for clients that check with their own libraries.

**Test.** `a_clock_that_is_behind_refuses_no_certificate_of_the_authority` in that file, and `nodes_with_tls_serve_though_their_clocks_are_at_1970` in `crates/cli/tests/operate/clocks.rs`.

**Cost.** A certificate that the authority has dated ahead on purpose works at once.
