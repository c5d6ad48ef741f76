# 329. A Python `set` leaves out a field that its `get` had filled in

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** A record gained `retries: int = 3`. After a `get` and a `set`, it was still stored without. So Rust did not see the field, a later default changed its value, and a later `upgrade_from` took it for an old record.

**Cause.** `msgspec` leaves such a default on the class, and does not write it. That was mended only where an upgrade was declared.

**Fix.** Every `set` writes it.

**Test.** `test_a_set_writes_the_defaults_that_its_get_filled_in`. Without the fix, it fails.

**Cost.** One more walk of the value in a typed `set`.
