# 829. With a fast clock, `restore` needs no `--overwrite`

**Status:** fixed

**Found by.** A tester of clocks, at 370d2925.

**How it showed.** All keys had an expiry, and the node that took the command was past it. The restore went ahead, and the old keys were alive beside the backup's.

**Cause.** The look for keys judged expiry by its own clock, outside any transaction, so nothing made its verdict true.

**Fix.** A key counts for as long as it is stored. The other way was to delete such keys first, but then a restore without `--overwrite` would destroy keys that are alive.

**Test.** `a_key_that_seems_to_have_expired_is_an_obstacle_for_as_long_as_it_is_stored` in `crates/harbor/src/backup/attempt.rs`.

**Cost.** A cluster whose last keys have just expired is refused until they are swept. That takes seconds, or one `DBSIZE`.
