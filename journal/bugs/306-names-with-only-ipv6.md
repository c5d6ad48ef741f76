# 306. Host names with only IPv6 addresses are not served

**Status:** fixed

**Found by.** A stress test, at 7147bca1.

**How it showed.** Every node started, and refused every connection, from peers and from clients.

**Cause.** A name stands for every interface, but was bound as `0.0.0.0`. Callers dial what the name resolves to.

**Fix.** `listen` (`crates/harbor/src/net/accept.rs`), which opens the peer, Redis, HTTP and benchmark ports, binds `[::]` for both families, whatever `net.ipv6.bindv6only` says. Only a kernel with no IPv6 gets `0.0.0.0`.
An IPv4 caller then has a mapped address, which `Socket::remote` undoes, so that loopback is still known for loopback.

**Test.** `a_host_name_is_served_in_each_family_that_the_machine_has`, in that file. No test has a kernel without IPv6.
