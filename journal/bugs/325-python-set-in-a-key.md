# 325. A Python `dict` with sets in its keys is refused by its own type

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** A `dict[frozenset[str], int]` that 86b2857 or 7147bca1 had stored could not be read, and a `set` of one failed or not by the order of hashes.

**Cause.** Within a key, `msgspec` writes a set as a tuple, and a tuple must keep its order.

**Fix.** The native half is told which tuples stand for sets. To let every tuple in a key move would have let a set drop a duplicate beside a tuple that grows.

**Test.** `test_a_set_within_a_dicts_key_may_come_in_any_order_and_a_tuple_may_not`. Without the fix, it fails.
