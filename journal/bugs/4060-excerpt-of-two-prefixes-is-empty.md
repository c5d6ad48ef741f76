# 4060. An excerpt of one prefix and then another is empty, and its exact restore deletes the second

**Status:** fixed

**Found by.** A review of the code, by reading.

**How it showed.** `only("a:")` and then `only("b:")` gave an empty excerpt with the prefix `b:`. An exact restore of it would delete every key there, though the backup had them.

**Cause.** The second prefix took the place of the first, unless it was the shorter of a nested pair.

**Fix.** `Excerpt::only` fails unless one prefix begins with the other.

**Test.** `bug_4060_an_excerpt_of_one_prefix_gives_none_of_another` in `crates/harbor/src/backup/restore.rs`.
