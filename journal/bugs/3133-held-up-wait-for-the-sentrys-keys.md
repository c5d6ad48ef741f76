# 3133. After a hold-up, a node's transactions wait for the keys of one of them

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** A script with `KEYS` holds everybody up. One process sends a write of a key that slow bodies queue for, and then a write of a key that nobody wants. The second committed 9 s after the script had ended.

**Cause.** Only the first that is held up waits at the hub, as the sentry (`member/waiting.rs::suspend`). The others go on when it gets its turn, which is on all its keys.

**Proposed fix,** not tried. Let the sentry be a request of the member's own, for the marker alone.

**Test.** `bug_3133_after_a_hold_up_nobody_waits_for_the_keys_of_another` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail.
