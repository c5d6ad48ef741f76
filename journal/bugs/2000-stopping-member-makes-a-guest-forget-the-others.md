# 2000. A member that stops can make a guest forget the other members

**Status:** fixed

**Found by.** The test of [1714](1714-guest-never-learns-of-later-members.md), which failed once on a busy machine. With four copies to a core it failed 21 times in 40 s, and with the fix in none of 544 runs.

**How it showed.** A guest named one member, whose file lacked the two that were added later. That member was halted. The other two served, but the guest never reached them. No answer was wrong.

**Cause.** A node's guest port closes a moment after the node has stopped, and the guest dials again at once. The node had lost the addresses that it had from its links, so its welcome named only those of its file. A guest keeps only the last list that it is given.

**Fix.** A node that has stopped names no members (`runtime/guests.rs`), and a guest then keeps its list.

**Options.** A guest could keep every address that it has ever heard. It would then go on dialling members that were removed.

**Test.** `a_node_that_has_stopped_names_no_members_to_a_guest` in `crates/harbor/src/runtime/guests.rs`. The test of 1714 is unchanged.

**Cost.** None.
