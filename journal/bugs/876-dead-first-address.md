# 876. A name whose first address is dead stops the operator's commands

**Status:** fixed

**Found by.** A tester of networks and names.

**How it shows.** Each host has an IPv6 address that a firewall drops, and a sound one for IPv4. All nodes commit, but `status` and `backup` find none, and a guest that must be piped cannot connect. A failover took up to 26 s.

**Cause,** by reading. `connect` in `http/client.rs` and `call` in `guest_port.rs` wait for the first address for longer than their callers do. `net/dial.rs` tries each address for 4 s, twice, and forgets which one worked.

**Fix.** Members, guests, pipes and commands all connect through `net/call.rs`. It gives each address a head start of 100 ms on the next, and takes the first that answers. So nothing needs to remember which one worked.

**Test.** `an_operator_reaches_a_node_whose_first_address_is_dead` and `addresses_that_refuse_or_stay_silent_are_passed_over`.

**Cost.** A call to a name with several addresses takes a thread while it lasts.
