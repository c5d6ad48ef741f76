# 1945. A local `replace` that is repeated adds a second node

**Status:** open

**Found by.** A tester of operations, on real processes.

**How it shows.** `harbor cluster replace` without `--host` is interrupted between "Added" and "Removed", and is given again. Three nodes become four. Finish with `harbor cluster remove` instead. With `--host` the repeat is refused, with that advice.

**Cause.** `add_local` (`crates/bench/src/launcher/membership.rs`) counts only the nodes that still wait to join. Nothing records which node a new member replaces.

**Proposed fix,** not tried. Note that in the cluster's folder until the old node is removed.

**Test.** `a_local_replace_that_is_repeated_adds_one_node` in `crates/cli/tests/operate/open_bugs/repeats.rs` is expected to fail.
