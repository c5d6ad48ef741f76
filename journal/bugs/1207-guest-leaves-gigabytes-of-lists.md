# 1207. A hostile guest can leave 5 GB of logged lists

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 488](488-refused-records-have-no-total.md) left.

**How it shows.** By reckoning: a guest has records refused, up to the 32 MB that a hub allows, in one view after another. The lists stay until each seat's next tenant commits.

**Cause.** A hub does not know what earlier views have logged.

**Proposed fix.** Allow a guest 256 records in doubt, and not 16,384. All seats then hold about 80 MB.

**Test.** None. It has been reckoned, and never run.
