# 1320. `TooLarge` may rest on objects that came after the run's time

**Status:** open

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A body finds a key alive, and so asks for more objects. They come after that key has expired, and take it over the size limit. It fails, where a new run might have fitted. It is shown no value.

**Cause.** The member weighs the objects before the run can find that it is behind.

**Proposed fix,** not tried. Start a run over if it is both too large and behind.

**Test.** None. It was only read, and has not been seen.
