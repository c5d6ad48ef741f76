# 2113. `cluster up` refuses a file system that states no size

**Status:** fixed

**Found by.** A reader of our assumptions, on ramfs.

**How it showed.** It said that 0 MB were free, though a node takes such a file system to have no limit.

**Cause.** The launcher worked out the free bytes by itself.

**Fix.** Both ask `free_disk_bytes`.

**Test.** `a_file_system_that_states_no_size_has_room` in `crates/bench/src/launcher/preflight.rs`.

**Cost.** None.
