# 821. A panic from a state that never was is returned to the caller

**Status:** fixed

**Found by.** A tester of the library.

**How it showed.** A body found a hold, waited for another key until the hold and its details had expired, and panicked for want of the details. The caller got `Panicked`.

**Cause.** Whether the run's time had fallen behind was asked only after the body had returned. The body had seen the state by then, and a panic unwound past the question.

**Fix.** It is asked whenever the run is handed objects, before the body goes on (`Tx::check_moment`). The node says whether they can have changed (`Handing::Held`). A panic becomes an error right around the user's body, so the checks for a restore and for limits follow it too, and `conclude` limits the standing of every run. See [the rule](../one-time.md).

**Test.** `no_body_panics_over_a_state_that_never_was` in `crates/harbor/tests/library/one_time.rs` failed before. The simulator catches `RunOnBehindTheTime`.

**Cost.** A run that is behind no longer goes on to fetch what the next will need, so a body that discovers many keys of a busy cache needs [a lull](../one-time.md#long-bodies).
