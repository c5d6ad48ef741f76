# 1214. A certificate works before its first day

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 307](307-clock-at-1970.md) left.

**How it shows.** An authority dates a certificate ahead on purpose. Nodes accept it at once.

**Cause.** So that a node whose clock is behind is not shut out, no certificate is refused as not yet valid.

**Proposed fix.** Excuse an early certificate only up to a time that is known to have passed, or only while the clock is before the program's own date.

**Test.** `a_certificate_that_is_dated_centuries_ahead_is_refused` in `crates/harbor/src/tls/verifier.rs` is expected to fail.
