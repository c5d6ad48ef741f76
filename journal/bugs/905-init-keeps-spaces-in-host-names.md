# 905. `init` keeps spaces in host names

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** `init --hosts "a, b, c"` succeeds, with a space before two of the names in addresses and certificates. `"a b c"` makes a cluster of one. `root@a` passes too, and `fd00::1:7` is split into a host and a port.

**Cause.** `node_on` in `crates/admin/src/cluster/addresses.rs` takes any text for a host.

**Proposed fix.** Trim each, and refuse what is neither a name nor an address.

**Test.** None yet.
