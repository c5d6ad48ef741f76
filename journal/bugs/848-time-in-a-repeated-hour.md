# 848. A time in the hour that a zone repeats reads back unequal

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** 02:30 on the night when Oslo's clocks go back was stored, and read back `!=`. A check for a taken slot passed twice.

**Cause.** Python holds such a time equal to none of another zone, and a stored time keeps only its offset. The check at `set` made an exception for it.

**Fix.** The exception is gone, so `set` refuses, and says to use UTC. To store the zone's name would change the text that Rust and Redis clients read.

**Test.** `test_a_time_in_the_hour_that_its_zone_repeats_is_stored_only_if_it_reads_back_equal`. It replaces a test that asserted the exception.

**Cost.** A program that stores local times gets an error in two hours of each year.
