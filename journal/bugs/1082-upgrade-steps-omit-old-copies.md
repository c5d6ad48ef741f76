# 1082. The upgrade's steps omitted the condition on old copies

**Status:** fixed

**Found by.** A tester of changes of members, on real processes at 3a34da86.

**How it showed.** Four nodes shrank to one under 370d2925. After an upgrade by the documented steps, the three removed hosts started on snapshots and served old data.

**Cause.** Only `docs/promises.md` excluded copies from before a removal under a format older than 30. The changelog also lacked the new refusals and return types.

**Fix.** The changelog has those steps since 825403a3, and [the runbook's](../../docs/upgrading.md) now say to destroy such copies.

**Test.** None: only documents changed, and such copies can still start if they are kept.

**Cost.** None.
