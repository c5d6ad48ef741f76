# 84. One dead link blocks a cold start

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** After a power cut all five nodes ran, and three reached everybody. The first could not reach the last, and the cluster waited for ever.

**Cause.** Only the member with the lowest id coordinated, or the second if that was missing.

**Fix.** While there is no leader, the other members also try, in turn, for 8 s each. From format 28 on, the rules of a start are the same for any coordinator. The model has never named one, so it covers this as it is.

**Test.** `any_member_that_reaches_all_others_may_lead_a_cold_start` in `crates/core/src/views/tests/cold_start.rs`. Without the turns it fails. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** The fix had caused a new bug, now mended. Below format 28 a coordinator knows only its own cluster file. So where the first member waited because its file was newer, the second took its turn and started the old disks alone. A member now lets its turn pass if files differ and it cannot ask for them. `in_format_27_old_disks_heed_the_file_of_the_first_of_them` in `crates/core/src/views/tests/founding.rs` failed before that. Only read: two coordinators spoil each other's roll calls, and cannot both confirm.

**Cost.** While a cluster waits, about one more node at a time takes a census. The start waits 8 s for each member that is ahead of the first one to reach everybody. Below format 28 the turns help only if all files list the same nodes.
