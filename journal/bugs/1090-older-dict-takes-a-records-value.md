# 1090. An older `dict`'s upgrade runs on the values of the record after it

**Status:** fixed

**Found by.** A tester of the second fixes, by reading, at 5f60ac33. It numbered the second case 1092.

**How it showed.** A record that declared an older `dict` gained a field. Its own earlier values then went through the `dict`'s upgrade, and 90 minutes read as 0. With the earlier record declared too, they raised that upgrade's error.

**Cause.** A `dict` fits every record exactly, and its better fit counted as evidence. It gave way only to the present type.

**Fix.** An older map never wins by its fit over a type that names more fields, and gives way to any such type that fits exactly. An older class's exception is passed over whatever the order of declaration.

**Test.** `test_an_older_dict_takes_no_value_of_the_record_that_came_after_it`.

**Cost.** A record with an older `dict` must declare its earlier self when it gains a field, or those values are refused.
