# 1714. A guest that connected before its cluster started or grew never learns of the other members

**Status:** fixed

**Found by.** A tester of the clients, on real processes at 590cc3e9.

**How it showed.** A guest named one member, and connected while that was alone. When it was killed later, the guest said `Unavailable`, though the other two served.

**Cause.** Addresses came only with the welcome on a new line, and a line outlasts views.

**Fix.** A member's driver sends addresses before each answer to a knock (`runtime/guests.rs`), and a guest knocks in every view. They count if the guest has ever reached a member at that member's own address.

**Options.** A guest could dial for a fresh welcome in each view. That would cost a handshake for each guest, just when the cluster recovers.

**Test.** `a_guest_learns_of_the_members_that_were_added_after_it_connected` in `crates/harbor/tests/library/open_bugs/guests.rs`.

**Cost.** Up to 33 addresses for each guest in each view. Lines have a new kind of frame.
