# 1226. A starved body gets the error of the time limit

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 28](28-time-limits-count-load.md) left.

**How it shows.** A body that gets under a 64th of a core, or of Python's GIL, in run after run uses up its retries. It fails, though it never worked for its 5 s.

**Cause.** A run is charged at least a 64th of the time that passes, so that a starved holder cannot keep its rivals waiting without end.

**Proposed fix.** Charge the last run only for its own work. Its rivals then wait for as long as it is starved.

**Test.** None. The simulator starves no body, and a real one must be starved for nine runs.
