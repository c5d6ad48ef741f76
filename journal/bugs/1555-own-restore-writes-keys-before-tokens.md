# 1555. A program's own restore, if aborted, can leave writes without their tokens

**Status:** open

**Found by.** A second reader, in what the fix of [1309](1309-aborted-restore-leaves-tokens-without-writes.md) left.

**How it shows.** A program passes a backup's pages to `Restore::write`, and the restore is aborted. A key has been written, and its token has not. A repeat with that token is applied again. `harbor restore` and `Restore::load` are not affected.

**Cause.** The caller chooses the order of the pages, so the tokens need not come first.

**Proposed fix,** not tried. Have a backup give its tokens first, and refuse one that comes after a key.

**Test.** None. It was only read, and has not been seen.
