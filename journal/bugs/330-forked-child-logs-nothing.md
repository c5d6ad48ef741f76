# 330. A child that is forked after the first line logs nothing

**Status:** fixed

**Found by.** A second reader of the fix of [bug 305](305-stalled-log-reader.md).

**How it showed.** A program that logs through `QueuedStderr` and then forks, as a daemon does, lost each later line and each panic's message.

**Cause.** The child has the queue, but not the thread that empties it.

**Fix.** Such a child writes straight to stderr.

**Test.** `a_forked_child_is_still_heard`. Without the fix, it fails.

**Cost.** A stalled reader of stderr can hold that child up.
