# 1053. Readings whose lists are in different orders count as agreeing

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** An upgrade that swapped a pair into a list was skipped.

**Cause.** They were compared by the rule for reading, which lets a list's items move.

**Fix.** Only a set's items may move. `get` asks for no `PartialEq`, and serde does not say what is a set, so the type's name tells. A set by another name is at worst refused.

**Test.** `readings_must_agree_in_the_order_of_a_list_but_not_of_a_set`.

**Cost.** None.
