# 3071. A script with `KEYS` runs seconds after its client has hung up

**Status:** fixed

**Found by.** A tester of streams, at 4d2deb90.

**How it showed.** A client waited for 1.5 s behind other such scripts, and closed. Its script committed 4 to 6 s later.

**Cause.** The wait for the turn to list was outside the watch for a close. By the next transaction the close looked like a sender's. So were the waits for room, and for a read-only user's quota.

**Fix.** Every wait outside a transaction goes through `Session::wait_aside`, which judges a close as it comes.

**Test.** `bug_3071_a_script_that_waits_its_turn_to_list_is_withdrawn_when_its_client_gives_up` in `crates/redis/tests/redis/late_closes.rs`.
