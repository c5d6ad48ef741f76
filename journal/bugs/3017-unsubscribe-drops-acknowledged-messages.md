# 3017. `UNSUBSCRIBE` drops messages that were acknowledged before it

**Status:** fixed

**Found by.** A tester of the feed and messages, at 4d2deb90.

**How it showed.** `PUBLISH` was answered with one receiver, which then sent `UNSUBSCRIBE`. With three hubs, 28 to 60 of 300 such messages never came.

**Cause.** A connection left its channels at once, while its node's relay was still behind the acknowledged commits. `SUBSCRIBE` waited for the present position, and leaving had no such step.

**Fix.** All five ways of leaving first ask for the present, and wait until the relay has come that far. If that fails, the connection is closed.

On a quiet channel the relay would learn that only at the hub's next round, half a second later. So a hub that has told a node the present tells that node's subscribers of each step up to there. No message of the protocol changes.

Leaving now takes as long as a commit, as subscribing does.

**Test.** `bug_3017_what_was_acknowledged_comes_before_the_confirmation_of_any_leaving` and `leaving_a_quiet_channel_does_not_wait_for_the_hubs_round` in `crates/redis/tests/redis/channels.rs`.
