# 451. A loan that is recalled while it is being made stays open

**Status:** fixed

**Found by.** Reading f795a274, and then reproduced in the simulator. No release had it.

**How it showed.** A member's link broke twice, and it was left with a loan that it knew nothing of. For as long as both lived, the hub would keep three descriptors and the member one.
The segment would seem borrowed, and so be given up, and its space not come back when it was removed.

**Cause.** A loan is made in its segment's queue, perhaps behind the writing of zeros, and ended in another queue. The end could overtake it, and the driver ignores a loan that it does not know.

**Fix.** Such a loan is ended again once it has been made. The seal does not wait for that, since the hub was never told of it.

**Test.** It went with lending, which [stores](../stores.md) have replaced.
