# 1772. Under TLS, no link opens through a proxy that swallows bursts as long as a handshake

**Status:** open

**Found by.** A tester of links, on real processes.

**How it shows.** Under TLS, three nodes commit nothing while a proxy swallows each burst of over 1,000 bytes. With RSA certificates, one that swallows bursts of over 1,400 bytes is enough.
Without TLS the links [trickle](../link-progress.md#trials), and writes resume.

**Cause.** Pieces need an open connection. Each end of a handshake sends its certificates at once, in small segments, which a proxy joins again. The simulator has no handshake of any size.

**Fixed so far.** A network that lost frames of about 1,000 bytes did the same, since those segments had 1,024. They now have 512, which fits the least MTU of IPv4. That costs a system call and a packet more for each kilobyte of a handshake.
[`bad_loopback.py`](../../experiments/link-progress/bad_loopback.py) ran once for each figure, for 75 s on a busy machine. Until writes resumed, they were refused or ended in doubt.

| Frames that are lost | Writes resumed under TLS, before | Now | Without TLS |
|---|---|---|---|
| Over 600 bytes | Never | After 33 s | After 29 s |
| Over 1,060 bytes | After 39 s, and never for the tester | After 34 s | Not run |

**Proposed fix,** not tried. To pass the proxy, the handshake itself must go in pieces with receipts, below TLS. That changes how every connection opens.

**Test.** `a_handshake_passes_where_only_pieces_do` in `crates/harbor/src/net/socket.rs` is expected to fail. `a_handshake_passes_the_least_mtu_of_ipv4` guards the part that is fixed.
