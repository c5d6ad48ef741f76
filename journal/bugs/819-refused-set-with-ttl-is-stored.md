# 819. Python's `set(ttl=)` raises, yet has replaced the value

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** A value fitted in an object only without an expiry. The body caught `TooLarge`, and the value was committed, never to expire.

**Cause.** The value and its expiry were two writes.

**Fix.** They are one, `Tx::set_expiring`. A savepoint would have done too, but copies the list of all earlier writes at each `set`.

**Test.** `test_a_set_with_a_lifetime_stores_both_or_neither`.

**Cost.** None.
