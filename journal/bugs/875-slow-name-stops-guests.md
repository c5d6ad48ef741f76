# 875. One slow name makes guests fail beside a working cluster

**Status:** fixed

**Found by.** A tester of networks and names.

**How it shows.** The hub dies, and look-ups of its name get no answer. Members commit within a second, and guests get errors for 20 to 40 s. It is bug 82 again, in the guests' dialer.

**Cause,** by reading. `Dialer::connect` resolves with no time limit, on the only thread that dials, and keeps no earlier answer.

**Fix.** The guest uses `os::Resolver`, and waits for it no longer than for any other step. Then it takes the name's last answer, or the next address. Only a first connection that has found no quick address waits a look-up out, so that a slow name server still does.

**Test.** `a_guest_passes_over_a_name_whose_look_up_gets_no_answer`.
