# 1013. A script's garbage counts against its 64 MiB

**Status:** open

**Found by.** A tester of the clients' collections and buffers.

**How it shows.** A script appends a byte to a string of 1 MB, 200 times. It fails at the memory limit, even if it calls `collectgarbage()` each time. Redis answers it.

**Cause,** by reading. Lua 5.1's collector falls behind large allocations, and has no emergency run. The prelude makes `collectgarbage` do nothing.

**Proposed fix,** not tried. Collect in full whenever the memory in use nears the limit.

**Test.** `a_script_s_garbage_does_not_count_as_its_memory` in `crates/redis/tests/redis/open_bugs.rs`. Its string has 8 MB, since with 1 MB the outcome turns on small differences in the script.
