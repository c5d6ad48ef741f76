# 877. `connect` hangs in a program that has an interval timer

**Status:** open

**Found by.** A tester of networks and names.

**How it shows.** One member is frozen, and the program gets a signal twice a second. `connect` neither returns nor fails.

**Cause,** by reading. `exchange` in `lines/dialer.rs` relies on the socket's timeouts, which begin anew with each interrupted call.

**Proposed fix,** not tried. Give the exchange one deadline.

**Test.** `connect_gives_up_on_a_silent_member_though_signals_keep_coming` in `crates/harbor/tests/library/open_bugs/guests.rs`.
