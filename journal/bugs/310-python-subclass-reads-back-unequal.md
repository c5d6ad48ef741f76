# 310. In Python, a subclass of `dict`, `list` or `str` can read back unequal

**Status:** fixed

**Found by.** Reading the package against the rule for `set`, at 7147bca1.

**How it showed.** With no type, a `NamedTuple` came back as a list, and a web form's dict of many values with one of each. A subclass with an `==` of its own came back unequal, that of a `dict` even with a type.

**Cause.** A value with no type was not checked at all, and the check of a typed `dict` never asked its class.

**Fix.** The native half takes only the built-in classes themselves, which read back equal. Anything else is converted, read back and compared, and a subclass must equal its plain form by its own `==` (`python/harbor/_compare.py`).
A `Counter`, a `defaultdict` and an `IntEnum` do, and are stored as before.

**Test.** Eight cases of `test_a_value_that_would_not_read_back_is_not_stored`, and `test_a_subclass_that_equals_its_plain_form_is_stored`.
