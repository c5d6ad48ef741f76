# 1210. A flood of connections pushes out a caller that has not yet logged in

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 51](51-stranger-hellos.md) left.

**How it shows.** A stranger opens connections faster than a sound caller can greet. The caller's is closed to make room. Links that stand are safe.

**Cause.** All who have not yet shown who they are share one set of places, whatever their address.

**Fix.** All four ports ask `Strangers` who must go: the oldest from the address, or IPv6 subnet, that has most. A flood that shares the caller's address, or has as many addresses as the port has places, cannot be told from sound callers.

**Test.** `many_connections_from_one_address_do_not_push_out_a_caller_from_another` and `the_largest_crowd_gives_way_and_then_the_oldest`.
