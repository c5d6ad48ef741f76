# 1320. `TooLarge` may rest on objects that came after the run's time

**Status:** fixed

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A body finds a key alive, and so asks for more objects. They come after that key has expired, and take it over the size limit. It fails, where a new run might have fitted. It is shown no value.

**Cause.** The member weighs the objects before the run can find that it is behind.

**Fix.** A run tells its member how long its time stands whenever it needs more, and not only before a record. One that needs too much starts over if that time has passed, in a turn or on a snapshot.
Under the priority token its next run has a [standstill](154-keys-that-keep-expiring-cost-retries.md), in which the verdict is exact.

**Cost.** A body that is always too large, and uses a time that keeps passing, is refused only after several runs.

**Test.** `a_body_is_not_refused_for_what_has_grown_too_large_after_its_time` in `crates/harbor/tests/library/one_time.rs`.

The token's holder was part of [1559](1559-three-needless-errors.md).
