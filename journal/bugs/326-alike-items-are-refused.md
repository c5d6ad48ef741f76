# 326. A set of items that differ in the order of a tuple, and hold a set, is refused by its own type

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** In Python, a set of 5,040 routes, each with a `frozenset` of names, was refused: "would change the stored `value[17]`". 7147bca1 stores and reads it.

**Cause.** The inner sets come in another order in each process, so only the last round could pair the items. It sorts tuples too, found all the routes alike, and ran out of its budget.

**Fix.** A round before that one keeps the order wherever the new items have a tuple. What is left for the budget is a place at which some items have a tuple, and others a list or a set.

**Test.** `items_that_hold_a_set_are_told_apart_by_the_order_of_a_tuple`, and `test_a_set_of_many_routes_with_a_set_in_each_is_read_by_its_own_type`. Without the fix, each fails.
