# 3201. Under TLS a large cluster takes minutes to start

**Status:** open

**Found by.** A tester of the system's limits, on real processes.

**How it shows.** With the files that `harbor init` makes, 600 nodes on one busy machine served after a minute, or not within three. 900 did not within a minute. Without TLS that took 1 to 4 s, and with P-256 certificates 2 to 5. After a partition, 450 nodes committed nothing for another 11 to 15 s.

**Cause.** The keys are P-384, and relayed packets are signed and checked on the node's loop (`link/relays.rs`). A coordinator opens a route to each node whose link is still in its handshake, falls behind, and so opens more. One thread spent 94% of a core on that curve.
That is not all: with 900 nodes little was relayed, and seven cold starts were abandoned all the same. The time for the pledges never grows. We suppose that handshakes took it, and did not profile them.

**Proposed fix,** not tried. Make P-256 keys. Since existing clusters keep theirs, also open no route while a handshake is under way, and give each further roll call more time.

**Test.** None. It takes hundreds of processes and most of a machine for a minute. The simulator charges nothing for a signature.
