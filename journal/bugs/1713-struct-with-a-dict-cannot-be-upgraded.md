# 1713. A Python record with a `dict` field cannot be upgraded

**Status:** fixed

**Found by.** A tester of the clients, by reading.

**How it showed.** A `msgspec.Struct` with a `dict` gained a field and declared its old type. Each old value raised `TypeError`. With dataclasses, a value was refused as ambiguous if its `dict` had a key with the new field's name.

**Cause.** The walk over a type's description took the class of a struct for a record. And any key that had the name of any field counted as named.

**Fix.** The walk passes classes by. A `dict` counts as named only if it has the shape of one of the type's `TypedDict`s.

**Test.** `test_a_record_with_a_dict_is_upgraded_whatever_keys_that_has` in `python/tests/test_upgrades.py`.
