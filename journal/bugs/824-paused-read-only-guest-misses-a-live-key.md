# 824. A paused read-only guest is told that a live key is missing

**Status:** fixed

**Found by.** A tester of the library, and one of histories.

**How it showed.** A guest that may only read was paused for 2.5 s, and then committed with `None` for a lease of 2 s that was renewed every 50 ms.

**Cause.** A snapshot had the time at which the body was handed it, which may be long after it was taken. Nothing checked the verdict of a run that did not delete the key.

**Fix.** That time now only makes a key a suspect, which is verified as in [bug 822](822-body-sees-a-renewed-lease-as-expired.md). To date a snapshot by its request would show expired keys beside later writes.

**Test.** `one_state_and_one_time_explain_every_run` in `crates/sim/src/random/expiry.rs` pauses such a guest. It fails with the verification taken out (`TrustOldExpiry`).

**Cost.** As for bug 822.
