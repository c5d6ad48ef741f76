# 872. Embedded members lock guests out once an added node is the hub

**Status:** fixed

**Found by.** A tester of guests.

**How it shows.** Members that run by `Harbor::start` get a further node, which later becomes the hub. Every guest's transactions and every new `connect` then fail, with all nodes up.

**Cause,** by reading. `addresses_of` in `guest_port.rs` finds a newcomer's `guest` address by reading the cluster file again. An embedded member has no file to read.

**Fix.** A node says its `guest` address in its hello to each peer. A member sends guests to its own hub, and so has always heard from it. To put the address in the membership would have changed stored data.

**Test.** `embedded_members_send_a_guest_to_a_hub_that_was_added_after_they_started`.
