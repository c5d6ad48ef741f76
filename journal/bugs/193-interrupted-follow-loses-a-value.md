# 193. After Ctrl-C, Python's `follow` loses the last value

**Status:** fixed

**Found by.** A tester of the clients, at 9458b94e.

**How it showed.** A signal came while `next` was decoding a large value. The program caught `KeyboardInterrupt`, and asked again. It got `TimedOut`, though it had never seen the stored value.

**Cause.** The follower moved on when the node answered, and not when its caller had the value. [Bug 19](19-interrupted-wait.md) had mended that for transactions only.

**Fix.** A call marks its value as delivered in its very last step. If the one before has not, the follower goes back to the last value that was, and reads the key again. An `EncodingError` counts as delivered.

**Test.** `test_a_follower_that_is_interrupted_with_a_value_in_hand_gets_it_again` in `python/tests/test_waiting.py`, blocking and in asyncio. Both fail without the fix. The tester's script holds.

**Review.** A tester sent thousands of signals and 440 cancellations. No value was lost, where the old build lost about 800.
But a signal just after the follower took its lock left that locked for good, in the old build too. The lock is now a claim that is given up with no call. `test_a_follower_may_be_interrupted_wherever_a_signal_is_handled` failed first.
The last mend held for another tester, under about 22,000 real SIGINTs.

**Cost.** A follower may keep two values in memory. If a type's own code raises something other than a `ValueError` or a `TypeError` for a value, each call raises that until the key changes.
