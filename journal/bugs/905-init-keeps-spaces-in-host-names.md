# 905. `init` keeps spaces in host names

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `init --hosts "a, b, c"` succeeds, with a space before two of the names in addresses and certificates. `"a b c"` makes a cluster of one. `root@a` passes too, and `fd00::1:7` is split into a host and a port.

**Cause.** `node_on` in `crates/admin/src/cluster/addresses.rs` takes any text for a host.

**Fix.** It trims each host, and refuses what is neither a plain name, an IPv4 address, nor an IPv6 address in brackets. That comes before `init` writes anything, and holds for `cluster add` too.

**Test.** `init_trims_hosts_and_refuses_what_is_none` in `crates/cli/tests/operate/odd_input.rs` fails without the fix. The tester's script no longer shows the bug.

**Cost.** None. A cluster file that is edited by hand is checked no more than before.
