# 873. A guest that cannot reach the hub alone is never piped

**Status:** fixed

**Found by.** A tester of guests.

**How it shows.** A firewall drops a guest's packets to the hub. It reaches the other members, which would pipe its line. Yet it gets `Unknown`, and then `Unavailable` until the fault ends.

**Cause,** by reading. `Dialer::dial` forgets a hub's address once it has tried it, so that the next line is piped. But the guest first asks any member, whose welcome names that address again.

**Fix.** The dialer remembers that the hub's own address has failed. Its next line to that hub goes through the member that gave the last welcome.

**Test.** `a_guest_that_has_no_way_to_the_hub_is_piped_by_another_member`.
