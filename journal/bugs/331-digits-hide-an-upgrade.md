# 331. A declared upgrade does not run between an integer, its digits and a list of bytes

**Status:** fixed

**Found by.** A second reader of the typed values. A third found the case of bytes.

**How it showed.** With `String` and an `upgrade_from` that makes "berth 7" of a `u32`, a stored 7 read as "7". So it went in reverse, between `String` and `Vec<u8>`, and in Python between `int` and `str` or `bytes`.

**Cause.** All these are strings to Redis, and a string fitted exactly if its bytes were kept.

**Fix.** It fits exactly only if the type would also write the kind that the envelope has. Otherwise it has the worst fit, as in [bug 324](324-a-wider-number-hides-an-upgrade.md). So it is still read, unless a declared type fits better.
Python stores `str` and `bytes` alike, so it refuses to declare an upgrade from the one to the other, which would never run.

**Test.** `a_string_of_another_kind_does_not_hide_an_upgrade`, and `test_digits_and_their_int_do_not_hide_an_upgrade`. Without the fix, each fails.

**Cost.** What Redis's `SET` or `set_raw` wrote is text, as is a `Vec<u8>` from before format 28. It goes through an upgrade from `String`, if one is declared.
