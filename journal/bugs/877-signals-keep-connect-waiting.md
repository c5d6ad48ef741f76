# 877. `connect` hangs in a program that has an interval timer

**Status:** fixed

**Found by.** A tester of networks and names.

**How it showed.** One member is frozen, and the program gets a signal twice a second. `connect` neither returns nor fails.

**Cause.** `exchange` in `lines/dialer.rs` relies on the socket's timeouts, which begin anew with each interrupted call.

**Fix.** Each read and write of the exchange, and of its TLS handshake, keeps its own deadline across interruptions. One deadline for all would have left slow networks less time than before.

**Elsewhere.** `TcpStream::connect_timeout` already counts from its start.

**Test.** `connect_gives_up_on_a_silent_member_though_signals_keep_coming` in `crates/harbor/tests/library/guest_faults.rs`.

**Cost.** Two more system calls for each read or write while a line opens.
