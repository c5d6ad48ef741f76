# 869. A full cluster expels guests that add nothing

**Status:** fixed

**Found by.** A tester of the guards.

**How it showed.** At the ceiling, a guest moves 128 MB from key to key. After that each move hangs and ends as `Unknown`, while the hub expels the guest hundreds of times a second. Another guest's `Map::remove` fares the same.

**Cause.** `check_record` in `hub/guests/filter.rs` adds up what each object grows by, ignores what others shrink by, and has one sum for all guests. The guest goes by the net growth, and so sends the record again.

**Fix.** `hub/guests/overdraft.rs` counts a record's net growth, as it is accepted. If one does not fit, its guest is fenced, and all guests are told. They then refuse whatever would add anything, with `OutOfMemory`, until as much is freed or the cluster is below the ceiling. The hub does not refuse the record itself: one on cached objects answers no request, and has changed the guest's cache.

**Test.** `a_guest_may_move_data_in_a_full_cluster_for_as_long_as_it_likes` in `crates/sim/tests/guest_bounds.rs`, and that of [1227](1227-full-cluster-refuses-a-guests-excused-writes.md).

**Cost.** None below the ceiling. The sum is still one for all of a hub's guests, as the promise is.
