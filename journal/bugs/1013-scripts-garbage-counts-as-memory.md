# 1013. A script's garbage counts against its 64 MiB

**Status:** fixed

**Found by.** A tester of the clients' collections and buffers.

**How it shows.** A script appends a byte to a string of 1 MB, 200 times. It fails at the memory limit, even if it calls `collectgarbage()` each time. Redis answers it.

**Cause.** Lua 5.1's collector falls behind large allocations, and has no emergency run. The prelude makes `collectgarbage` do nothing.

**Fix.** Each collection runs to its end at once. The hook shortens the pause as memory fills, so the next is due when half of what is left has been used (`script/garbage.rs`).

**Options.** To collect in the hook alone is too late: a hundred instructions can make hundreds of megabytes. A higher limit on allocations would double what a script can take.

**What is left.** What one instruction allocates must fit beside the garbage so far, which may be half of the free room.

**Test.** `a_script_s_garbage_does_not_count_as_its_memory` in `crates/redis/tests/redis/open_bugs.rs`. Its string has 8 MB, since with 1 MB the outcome turns on small differences in the script. Also `a_script_that_holds_most_of_its_memory_may_still_make_garbage`.

**Cost.** A script that holds over 21 MiB is collected more often.
