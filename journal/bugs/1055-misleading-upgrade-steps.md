# 1055. Three upgrade steps mislead

**Status:** fixed

**Found by.** A tester of the fixes of typed values, by reading, at 1c473572. It numbered them 1055, 1058 and 1059.

**How it showed.** The changelog advised `submit` for a transaction whose result is dropped, though Python's `submit` is withdrawn. It misstated when a node is full, and did not say that an upgrade may not return a time in a repeated hour.

**Cause.** The steps were written for Rust, and for `set`. The program does as its references say.

**Fix.** The steps are rewritten.

**Test.** None: only words changed.

**Cost.** None.
