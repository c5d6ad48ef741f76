# 141. A script that raises an error uses its token up

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** `ONCE t EVAL` failed on a key that held no number, and changed nothing. Once the key was mended, the same request got the old error. `ONCE t INCR` ran.

**Cause.** A script's error was turned into an ordinary reply, so that its text is remembered. The token then stored that reply.

**Fix.** The token is not stored if the script raised the error. It still is if the script returned one, since its writes then stand, and for a block.

**Test.** `a_script_that_fails_does_not_use_its_token_up_and_one_that_returns_an_error_does` in `crates/redis/tests/redis/scripts.rs`. It fails without the fix.

**Review.** A tester tried 44 combinations of failure and form. All were right.

**Cost.** None.
