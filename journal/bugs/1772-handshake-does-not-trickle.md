# 1772. Under TLS, no link opens on a path that carries only pieces smaller than a handshake

**Status:** open

**Found by.** A tester of links, on real processes.

**How it shows.** Under TLS, three nodes commit nothing while their network loses frames of over 1,060 bytes, or a proxy swallows each burst of over 1,000. With RSA certificates, a proxy that swallows bursts of over 1,400 bytes is enough.
Without TLS the links [trickle](../link-progress.md#trials), and writes resume within seconds.

**Cause.** Pieces need an open connection. Each end of a handshake sends its certificates at once, in segments of 1,024 bytes, which a proxy joins again. The simulator has no handshake of any size.

**Proposed fix,** not tried. Smaller segments in a handshake would pass the low MTU. To pass the proxy, the handshake itself must go in pieces with receipts, below TLS.

**Test.** `a_handshake_passes_where_only_pieces_do` in `crates/harbor/src/net/socket.rs` is expected to fail.
