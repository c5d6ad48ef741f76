# 324. A declared upgrade does not run if an integer has become a float

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** With `f64` and an `upgrade_from` that divides an `i64` of cents by 100, a stored 250 read as 250.0. The reverse too: once the new type had gained a field, a stored 250.0 went through the upgrade, and 250.5 did not. Python did the same.

**Cause.** Numbers go by value, so both types fitted exactly.

**Fix.** A third and worst fit, `Fit::ChangesKind`. It comes after added fields, since a type's own older values may lack a field, but never have the other kind of number.

**Test.** `a_number_of_another_kind_does_not_hide_an_upgrade`, in both languages. Without the fix, each fails.
