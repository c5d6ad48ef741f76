# 164. A script that names its keys by the time may see a write later than its time

**Status:** open

**Found by.** A tester of the fixes in the Redis layer, attacking that of bug 129. This is what was left.

**How it showed.** On nodes 40 ms apart, a script reads the time, and then 41 keys that it names by the millisecond. The last has a value that was written over 100 ms after that time.

**Cause.** A job whose time is behind is [run again](129-time-of-a-transaction-that-waits.md), with a new time. This one then names other keys, waits for those, and is behind again.
So its last pass stands: the fourth, or the one with which its repeats have fetched over 64 objects. A job whose passes together are over the limit on size or time gets a single pass.

**Tried.** To give the job a time to come, and have it sleep until then. Nobody knows how long the next pass will wait, the sleep holds the keys, and the passes add up. Legal jobs were refused, so that was taken out.

**Test.** `a_script_that_names_its_keys_by_the_time_sees_no_later_write` in `crates/sim/src/random/redis/expiry.rs` is expected to fail.

**Review.** A tester found it wider than was thought. A script that reads a record for each of 16 leases that has ended, while they end 100 ms apart, saw a write 100 ms after its time. Each pass finds one more.
More passes would mend that, but make a script that names keys by the time slower still. That was not tried.

**Cost.** Such a job makes its trips two to four times. 1,500 `SET`s of keys named by the microsecond took 4.7 s, and 0.8 s with fixed names, in a development build on a busy machine.

**Known issue.** A Redis script whose undeclared keys depend on the very millisecond, as when it seeds `math.random` with it or follows leases that end in quick succession, keeps the time at which its last pass began, though it then waits for those keys. So it may see a later write, beside a key that had expired by then. So may a job whose repeat would need over 64 other objects, or put it over a limit. It is still atomic, and applied once. Declare the keys, and pass the time as an argument.
