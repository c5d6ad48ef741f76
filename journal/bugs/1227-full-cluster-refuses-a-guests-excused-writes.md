# 1227. A cluster that stays full comes to refuse a guest's excused writes

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925.

**How it showed.** Some writes are allowed even over the memory limit's ceiling, such as those that a deletion needs. After 128 MB of them from guests, a hub refuses more until its next view.

**Cause.** The hub cannot check the excuse, so it counts them against what guests may add, and gives nothing back when they are freed.

**Fix.** That of [869](869-full-cluster-expels-sound-guests.md). What guests free is credited, and so is what the cell's members free beyond what they have added. What is freed at another hub counts only once the cluster is below the ceiling.

**Test.** `a_guest_whose_overdraft_is_spent_gets_an_error_until_anybody_in_the_cell_frees_as_much` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** None below the ceiling.
