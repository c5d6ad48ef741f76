# 845. In Python an upgrade runs on a value of the present type

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** A dataclass with slots, on a base with none, declared an upgrade from `dict[str, Any]`. A value that had just been set read back with 0 minutes for 90.

**Cause.** A field at its default that was not in the record's `__dict__` was taken for one that had not been stored. It was in a slot. So the present type seemed to add a field, and lost to the `dict`. `set` did not go through that choice.

**Fix.** A default counts as unstored only if it lies on the class. Reads and writes both use [the one rule](844-other-fields-hide-an-upgrade.md).

**Elsewhere.** The shortcuts for scalars and batches never asked the older types. They are now taken only where none takes the data.

**Test.** `test_a_record_with_slots_is_not_taken_for_the_dict_before_it`.

**Cost.** A range reads its values one by one if an older type takes any.
