# 846. `omit_defaults=True` hides an upgrade

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** A call of 2 hours, the default, read as 0 minutes.

**Cause.** Both types store the same bytes for their defaults, and the present type won the tie.

**Fix.** A tie with two meanings [is refused](844-other-fields-hide-an-upgrade.md), at `get` and at `set`. To store every field whatever the option says would not help the values that are stored already.

**Test.** `test_an_omitted_default_hides_no_upgrade`, for each pair of options.

**Cost.** If both types omit defaults, a value that has only defaults where they differ cannot be stored or read.
