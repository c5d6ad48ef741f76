# 3016. A signal makes a Python subscriber lose messages in silence

**Status:** fixed

**Found by.** A tester of the feed and messages, at 4d2deb90.

**How it showed.** A program caught `KeyboardInterrupt` in `next`, and read on. After 200 signals it had none of 30,000 messages, and no `MissedMessages`.

**Cause.** The native subscriber moved past a whole page, whose only copy was in a local variable when the signal's handler raised. A single message, or a `MissedMessages`, could be dropped in the same way. [Bug 193](193-interrupted-follow-loses-a-value.md) had mended this for `follow` alone.

**Fix.** Batches are numbered, and the native half keeps one until the next is asked for. So an interrupted call asks for the same one again. `MissedMessages` is an item of a batch. A message leaves the batch in the call's last step, which makes no call.

A batch has 256 messages at most, or frequent signals could interrupt its conversion for ever.

**Test.** `test_bug_3016_a_subscriber_may_be_interrupted_wherever_a_signal_is_handled` in `python/tests/test_messages.py`, blocking and in asyncio.
