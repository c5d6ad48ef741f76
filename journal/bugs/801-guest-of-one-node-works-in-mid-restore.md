# 801. A guest of a one-node cluster works in the middle of a restore

**Status:** fixed

**Found by.** A tester of the operator's tools, at 370d2925.

**How it showed.** With one member and no fault, a guest was never refused during `harbor restore`. It saw half-restored states, and the restore then overwrote all 41 of its acknowledged writes.

**Cause.** Everybody learns of a restore from a view. A lone member asked for none, and raised the alert in its own process: a shortcut from before there were guests.

**Fix.** The shortcut is gone, and so is the way to raise the alert from outside the driver. Every restore waits for a view that the leader has assigned for it (`backup/attempt.rs::announce`).

A review proposed that every new view raise the alert, whatever its reason. That was not done. After an alert each transaction reads the marker, so every failover would make all keys wait for the marker's shard, which may be [being rebuilt](../rebuilding.md) while the others are promised to serve.
It would also rerun every open body. And it adds no safety: the reason is the leader's own decision, and whoever has missed a view assumes the worst.

**Elsewhere.**
- A guest's scans, waiters and procedure calls, and guests of a lone embedded node: they share that one alert, so they are mended too.
- A guest that outlives a restart of the node in mid-restore: it has either seen the restore's view, or finds that it has missed one.
- `or_first_result` answered `TooLarge`, which means "not applied", for a token whose receipt a restore had yet to write. It now reads the marker, and says `Restoring`.
- `announce` counted the members of a view that might fail. It counts none now.

**Test.** `a_restore_shuts_out_the_guests_of_a_lone_member_even_after_its_restart` in `crates/harbor/tests/library/guests.rs`, and `a_token_is_not_called_unused_in_mid_restore` in `backups.rs` beside it. Both failed before.

**Cost.** A restore into one node takes a change of view, as any other does.
