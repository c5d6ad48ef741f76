# 879. A forked child freezes on a `Map` that it inherited

**Status:** fixed

**Found by.** A tester of the Python package.

**How it shows.** Threads of the parent use a large `Map` while it forks. The child connects afresh, and writes through the same handle. In 14 of 6,499 forks its body blocked for ever.

**Cause,** by reading. The handle's `Hints` are behind a lock, which a fork can copy while another thread holds it. A `Queue` has the same.

**Fix.** A handle's hints are in a `PerProcess`, so a child begins with none, and never touches its parent's. Python's own copy of that type, and its second count of forks, are gone.
Only trying the lock would leave a child with hints that it can never correct.

**Elsewhere.**
- A Rust member's child was not refused its handle, and dropping it stopped the node on shared descriptors. Fixed, as are `register` and a procedure's call.
- `parking_lot`, whose table a fork may copy locked, is gone from the hints, the procedures, sockets, handshakes, and Python's answers and held objects. Python's `IS_EXITING` keeps it, and waits only at exit.
- `Inspect` cannot fail, so in a Rust child it still takes the parent's lock. The manual forbids that handle there, and Python refuses it.

**Test.** `a_forked_child_may_use_a_map_that_its_parent_was_reading` and `a_members_forked_child_is_refused_its_handle_and_may_drop_it` in `crates/harbor/tests/library/open_bugs/guests.rs`.
