# 1227. A cluster that stays full comes to refuse a guest's excused writes

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The journal](../guests.md#not-done) lists it as not done.

**How it shows.** Some writes are allowed even over the memory limit's ceiling, such as those that a deletion needs. After 128 MB of them from guests, a hub refuses more until its next view.

**Cause.** The hub cannot check the excuse, so it counts them against what guests may add, and gives nothing back when they are freed.

**Proposed fix.** Credit what guests free.

**Test.** None. It is known by reading, and takes 128 MB of such writes.
