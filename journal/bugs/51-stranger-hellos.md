# 51. A stranger's TLS hellos make commits 60 to 200 times slower

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** About 850 hellos a second to each peer port left 16 commits in 10 s.

**Cause.** Each hello cost a key exchange and a signature on the node's event loop.

**Fix.** The loop only moves a handshake's bytes, and other threads work out its steps (`net/handshakes.rs`). Callers have two threads, and the node's own calls two more. A connection has one step under way at most.
The Redis port does the same, on one thread beside each of its loops.

**Test.** `no_handshake_is_worked_out_on_the_loop` in `crates/harbor/src/net/tests.rs`. Without the fix the keys are derived on the loop's thread. So they are for `no_handshake_is_worked_out_on_a_loop` in `crates/redis/src/server/tests.rs`. The reproduction no longer shows.

**Review.** A second reader sent 4,700 hellos a second to each of two real nodes, on a busy machine, and restarted the third. Commits went on, and the third was in a view after 5 s.
By reading, a Redis handshake that times out closes its connection, and never goes on in plain text.

**Cost.** Each step of a handshake passes to another thread and back. A flood that outruns those threads can still push out a new caller, but not a link that stands.
