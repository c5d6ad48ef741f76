# 1771. With a wrong MTU and long certificates, no link opens again

**Status:** fixed

**Found by.** A tester of links, on real processes. 370d2925 has it too.

**How it shows.** Three nodes have RSA certificates of 2,048 bits, and their network begins to lose frames of over 1,400 bytes. No write commits from then on. With the certificates of `harbor init`, writes resume within seconds.

**Cause.** Small segments began only after the greeting. The handshake went in large ones, on the lanes for trials too, and fitted only if the certificates were short.

**Fix.** Between nodes, every TLS handshake and its greeting go in small segments (`net/socket.rs`). The end that answers cannot know yet who calls, or what that path carries. [Bug 1772](1772-handshake-does-not-trickle.md) is what remains.

**Test.** `a_handshake_goes_in_small_segments` in `crates/harbor/src/net/socket.rs`.

**Cost.** A system call and a packet more for each kilobyte of a handshake.
