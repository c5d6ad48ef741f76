# 875. One slow name makes guests fail beside a working cluster

**Status:** open

**Found by.** A tester of networks and names.

**How it shows.** The hub dies, and look-ups of its name get no answer. Members commit within a second, and guests get errors for 20 to 40 s. It is bug 82 again, in the guests' dialer.

**Cause,** by reading. `Dialer::connect` resolves with no time limit, on the only thread that dials, and keeps no earlier answer.

**Proposed fix,** not tried. Use `os::Resolver`, count the look-up against the step's time, and keep the addresses that last worked.

**Test.** `a_guest_passes_over_a_name_whose_look_up_gets_no_answer` in `crates/harbor/tests/library/open_bugs/names.rs`.
