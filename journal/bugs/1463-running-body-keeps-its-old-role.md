# 1463. A running body keeps its guest's old role

**Status:** fixed

**Found by.** A tester of guests. It is what [871](871-guest-keeps-its-old-role.md) left.

**How it showed.** A rolling restart makes a user read-only while its guest has writes under way. The guest dials thousands of times a second, and the writes end as `Unknown` or `Unavailable`.

**Cause.** A run reads its rights as it begins, and outlasts its line. Each hub closed the line at its record, and the guest sent that again.

**Fix.** A guest that finds itself read-only outdates its runs, as it does for a restore.

**Test.** `a_body_that_was_running_when_its_user_was_made_read_only_is_told_so`.

**Cost.** One retry for each body that was under way.
