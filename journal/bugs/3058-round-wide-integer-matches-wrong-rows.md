# 3058. A round integer of over 64 bits matches the wrong rows

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** `TABLE.RANGE` with 10^23 in digits found no equal row, and put 10^23 - 1 on the wrong side.

**Cause.** JSON's parser makes a float of it. The check compared that float's shortest digits with the text, and not its value.

**Fix.** It compares all the float's digits, so such a number is refused unless a float holds it.

**Test.** `bug_3058_a_wide_integer_is_taken_only_if_a_float_holds_it` in `crates/harbor/src/encoding/value_type/tests.rs`.
