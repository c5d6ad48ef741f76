# 144. Ctrl-C in `cluster add` leaves a node that `cluster down` cannot stop

**Status:** fixed

**Found by.** The tester who checked every promise.

**How it showed.** `add` was interrupted as it started its nodes, and was run again. After `cluster down` one member ran on, in 16 of 20 tries. Only local clusters have this.

**Cause.** The launcher wrote a node's pid file after it had started it, and knows a node by that file alone.

**Fix.** A shell holds the program back until the file is written, and ends if the launcher has gone (`Process::command`). That serves every verb that starts a node.

**Test.** `a_program_runs_only_once_it_can_be_found` in `crates/bench/src/launcher/process.rs`. Without the fix the program runs.

**Review.** A tester ran the first script again. It left no node in 20 tries.

**Cost.** A local cluster needs `/bin/sh`, and starts one for each node.
