# 3057. `NaiveDate::MAX` sorts before every date

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** A range up to that date was empty, and a row with it was among those before 2030.

**Cause.** Dates were sorted as text, and a year beyond 9999 or before 0 begins with a sign.

**Fix.** Such a date is [spelled for sorting](../order-of-times.md), and times of those years have their instants too. An older index of dates answers as long as it has no such date, for which each range reads one more leaf until `build_indexes` has built it again.

**Test.** `bug_3057_times_and_dates_of_any_year_sort_as_chrono_has_them` in `crates/harbor/src/encoding/moment.rs`, and the tests in `crates/cli/tests/operate/table_order.rs`.
