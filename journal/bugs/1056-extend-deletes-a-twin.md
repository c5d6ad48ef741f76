# 1056. `Map.extend` deletes one of two stored spellings

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572.

**How it showed.** In a map that bug 847 had left with `14` and `14.0`, an `extend` deleted one and returned -1.

**Cause.** It joined twins without knowing whether its own key was new.

**Fix.** If it finds a twin, it is undone, and inserts its entries one by one.

**Test.** `test_an_extension_deletes_neither_of_two_stored_spellings`.

**Cost.** Such an `extend` is slower.
