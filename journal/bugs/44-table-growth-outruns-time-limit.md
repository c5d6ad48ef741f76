# 44. A script's table outruns the time limit by minutes

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** A read-only user's script of 105 bytes kept a thread for over a minute.

**Cause.** Lua's hash of numbers has no seed, and is taken modulo the table's size less one. So keys can be spread out at one size, and all collide at the next. The growth is one instruction, and was then quadratic.

**Fix.** Tables of over 1,024 slots hash numbers with a key that is drawn for each process. Strings cannot be used so: those that collide in the larger table did so in the smaller, where the time limit sees it.

**Test.** `no_choice_of_numbers_makes_a_table_slow_to_grow` in `crates/redis/tests/redis/script_time.rs`. Without the fix it meets the body's time limit. The reproduction no longer shows.

**Review.** Run: a full table that is rehashed at each insertion, `next` on an emptied one, far borders, colliding strings, and long sorts and comparisons. Each ended within 2 s of processor time.
15,001 keys of all signs and sizes were found again and cleared. The header is in the published package.

**Cost.** A slower hash for large, sparse tables of numbers, which was not measured. `pairs` walks those in an order that differs from node to node. Lua promises none.
