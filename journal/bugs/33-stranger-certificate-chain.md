# 33. A stranger's certificate chain stops a whole cluster that has TLS

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** Two calls a second, each with eleven certificates of one name, stopped all commits for a minute.

**Cause.** The verifier tries every path through the certificates that it is sent. One call took 1.3 s, on the node's event loop.

**Fix.** A chain of more than four intermediates is refused unread (`tls/verifier.rs`): by the peer port, by the node that dials, and by the HTTP client. And no handshake runs on the loop any more: see [bug 51](51-stranger-hellos.md).

**Test.** `a_long_chain_of_certificates_is_refused_unread_at_either_end` in `crates/harbor/src/net/tests.rs`. Without the fix the chain is searched, and accepted. The reproduction no longer shows.

**Review.** By reading, the length is checked before any path is tried. A chain of four can still cost some work, but only on the threads of bug 51.

**Cost.** An operator's own authority may have four intermediates at most. The one that `harbor init` makes has none.
