# 1052. A hub commits a call with an argument that it only carried

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** A map elsewhere in the arguments had a key with the new field's name. Calls for three tugs were committed with one.

**Cause.** The hub compared how many different keys it and the caller had.

**Fix.** It counts each occurrence.

**Test.** `a_carried_field_counts_though_a_map_has_a_key_of_its_name`.

**Cost.** None.
