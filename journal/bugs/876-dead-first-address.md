# 876. A name whose first address is dead stops the operator's commands

**Status:** open

**Found by.** A tester of networks and names.

**How it shows.** Each host has an IPv6 address that a firewall drops, and a sound one for IPv4. All nodes commit, but `status` and `backup` find none, and a guest that must be piped cannot connect. A failover took up to 26 s.

**Cause,** by reading. `connect` in `http/client.rs` and `call` in `guest_port.rs` wait for the first address for longer than their callers do. `net/dial.rs` tries each address for 4 s, twice, and forgets which one worked.

**Proposed fix,** not tried. Try a name's next address after a fraction of a second, and remember the one that answered.

**Test.** `an_operator_reaches_a_node_whose_first_address_is_dead` in `crates/harbor/tests/library/open_bugs/names.rs`. It covers neither pipes nor failovers.
