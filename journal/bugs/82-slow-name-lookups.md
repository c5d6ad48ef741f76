# 82. Slow lookups of dead hosts' names keep the majority down

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** Seven of fifteen nodes died, and lookups of their names took 10 s. The rest committed nothing for 37 s. One such name made `harbor status` take 10 s.

**Cause.** All lookups shared four threads, which the dead names filled. The HTTP client used its runtime's blocking threads, and a command waited for those at its end.

**Fix.** One `Resolver` serves links and the HTTP client. Each name that is being looked up has one thread, however many ask for it, and nobody waits for that thread to end.

**Test.** `no_name_waits_behind_those_of_dead_hosts` in `crates/harbor/src/os/resolver.rs`. With four threads, as before, it fails. The reproduction, with `harbor found` added to its set-up, no longer shows. No test covers the time that `harbor status` takes with such a name.

**Review.** Only read: askers of one name share a thread, and names come only from the file and the log. Nothing was found.

**Cost.** A thread for each name whose lookup hangs.
