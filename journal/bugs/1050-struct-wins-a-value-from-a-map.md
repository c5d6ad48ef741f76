# 1050. A struct that could not have stored a value wins it from a map

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** A struct had become a map, and the outer type had gained a field. A value with one key read with the old struct's default beside it.

**Cause.** The first fix of 844 held any key of a map to be worse than a field.

**Fix.** Only a key that is flattened into a struct counts so. A plain map gives way only to a present type that fits exactly. This value is now refused as having two meanings.

**Test.** `a_struct_and_a_map_that_each_add_another_field_do_not_give_way`.

**Cost.** None.
