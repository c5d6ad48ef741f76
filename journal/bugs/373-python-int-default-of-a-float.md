# 373. A Python `set` refuses a `float` field whose default is an int

**Status:** fixed

**Found by.** A third reader of the typed values.

**How it showed.** A record gained `price: float = 0`. A `get` filled that in, and a `set` of the same value raised "it would change each time that it is read".

**Cause.** Since [bug 329](329-python-default-is-not-written.md), such a default is written. It was added after the step that turns an int in a float's place into a float.

**Fix.** A value that has gained defaults takes that step again.

**Test.** `test_a_float_whose_default_is_an_int_is_set_after_a_get_fills_it_in`. Without the fix, it fails.
