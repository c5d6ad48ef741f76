# 3022. A recent copy of a store that has most members is served as the truth

**Status:** fixed

**Found by.** The manual admitted it. A tester who followed up leads showed it at 4d2deb90.

**How it showed.** Three nodes shared a store. They were killed, and it was put back by 40 commits. They started on their own, current directories, and served without those writes.

**Cause.** A member moves its bookmark once in 112 epochs, or when packs pause. Nothing else outside the store knew of later packs.

**Fix.** A member notes the last durable epoch in its own marks whenever it moves its bookmark. Below 112 members, hubs also take turns to note each one. A cold start is refused if fewer than k disks have come as far as any such note. It has then changed nothing, so the right store can still be put back. A salvage of the copy does not call itself complete.
That costs such a cluster one more synced write for each epoch, which no commit waits for. The note follows the bookmarks in each slot, where earlier formats have zeros. [The design](../belief.md#stores-that-are-a-little-old) lists what still goes unnoticed.

**Test.** `bug_3022_a_store_of_all_members_that_is_put_back_by_one_write_is_refused_until_the_right_one_is_back` and `bug_3022_many_members_notice_stores_that_are_put_back_by_a_few_epochs` in `crates/sim/tests/log/belief.rs`.
