# 1207. A hostile guest can leave 5 GB of logged lists

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 488](488-refused-records-have-no-total.md) left.

**How it showed.** By reckoning: a guest has records refused, up to the 32 MB that a hub allows, in one view after another. The lists stay until each seat's next tenant commits.

**Cause.** A hub does not know what earlier views have logged.

**Fix.** A seat's list is logged as bitmaps of 64 numbers, and a guest's records in doubt may lie in 512 of those. So a list is under 8 KB, and those of all 32,768 seats are under 256 MB, whatever the number of views. Older lists are read as before.

**Not built: a window of 256 records.** A sound guest has up to 8,192 in doubt, and would have made 256 commits for each sync.

**Test.** `a_seats_logged_list_of_refused_records_takes_8_kb_at_most` in `crates/sim/tests/hostile_guests.rs`.

**Cost.** A change within format 30.
