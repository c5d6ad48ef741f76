# 13. Python's typed `set` drops fields and changes values

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** A subclass of a dataclass lost its fields, and another class became the declared one. A `datetime` under `Any` became text. An `int` was rounded to a `float`, by `set` and by `get`. None raised an error.

**Cause.** `Codec.encode` converted the value to the type and stored the outcome, but never compared the two. Nor did `decode`.

**Fix.** `python/harbor/_compare.py` has both checks. `set` walks the value beside what was read back, and refuses another class, a lost item or key, and anything that is not equal.
`get` refuses a rounded number or a dropped item, as Rust does. Queues, maps, their keys and the results of tokens go the same way.
Plain values are judged by `==`: a tuple may come back as a list, a `defaultdict` as a `dict`, and a `datetime` with its zone's offset in place of the zone.
As in Rust, `get` does not judge text: a time that another program wrote in nanoseconds reads as the nearest `datetime`.

**Test.** `test_a_value_that_would_not_read_back_is_not_stored` and `test_a_value_is_not_changed_to_fit_the_type_that_reads_it` in `python/tests/test_values.py`. Without the fix, every case of the first fails, and so does the second. The first reproduction no longer shows.

**Review.** Run, with some thirty awkward values. The fix had broken three things, which are mended. It refused a `datetime` in the hour that its zone repeats. It refused to read a `NamedTuple` that had gained a field with a default, or a class whose `__post_init__` makes a field that cannot be stored.
`test_a_time_in_the_hour_that_its_zone_repeats_is_stored` and `test_a_type_may_add_to_what_it_reads` failed before. Such a time is still refused as a dict's key or in a set.
An `IntEnum` under `Any` comes back as an equal `int`, as the guide now says.
A third reader ran 13 more cases. One slipped through, and is [bug 106](106-python-read-drops-a-duplicate.md).

**Cost.** Each typed `set` and `get` of more than an `int`, `str` or `bytes` goes over the value once more, partly in Python. Not measured. A dict is no longer taken in the place of a dataclass, nor a list in that of a set.
