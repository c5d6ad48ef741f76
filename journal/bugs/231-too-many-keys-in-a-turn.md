# 231. In a `WATCH` turn, a command may use more keys than the limit

**Status:** fixed

**Found by.** A tester, as a lead.

**How it showed.** `DEL` of 10,050 keys succeeded between `WATCH` and `MULTI`, if the loop had a turn. Anywhere else it is refused.

**Cause.** Keys were counted exactly only at a body's end. A turn commits each command before that, with `Tx::commit_retaining`.

**Fix.** `commit_retaining` counts them too. A turn that is over the limit ends, and the command runs alone, where only its own keys count.

**Test.** `a_command_in_a_watch_turn_may_use_as_many_keys_as_any_other` in `crates/redis/tests/redis/limits.rs` fails without the fix.

**Review.** A tester found that it held at 9,998 to 10,001 keys.

**Cost.** An attempt whose commands use over 10,000 keys together loses its turn at that command, and no longer at its `EXEC`.
