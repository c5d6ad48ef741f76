# 1051. The recipe to drop a field is refused beside `OtherFields`

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** Every old value was refused.

**Cause.** The present type carried the field, fitted exactly, and never gave way.

**Fix.** It gives way over what lies in its `OtherFields`, which it does not claim to understand. A flattened map of the user's own may be meant as data, so that case is still refused.

**Test.** `a_declared_upgrade_drops_a_field_that_the_new_type_could_carry`.

**Cost.** None.
