# 3013. A salvage passes over what stores hold of later views, and refuses stores alone

**Status:** fixed

**Found by.** A tester of stores and salvages, on real processes.

**How it showed.** Three intact stores and one older directory gave 100 keys of 1,100. With older copies of all directories the verdict was `Complete`. Stores alone were refused.

**Cause.** Only directories and tables could name a history, or be `apart`. Packs of any other view were dropped with no doubt raised.

**Fix.** The salvage [infers the later views from the packs](../salvage-of-stores.md), and then never says `Complete`. A store has its own row among the sources, and may be `apart` or too old to place. Only such a salvage reads the stores several times.

**Test.** `bug_3013_stores_give_their_later_views_alone_and_beside_older_directories` and `a_store_of_another_branch_is_apart` in `crates/sim/tests/log/wrecks.rs`.
