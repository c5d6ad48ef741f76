# 1559. Three errors where an answer could be had

**Status:** open

**Found by.** A second reader, in what the fixes of [1202](1202-reused-token-has-no-result-after-a-restore.md), [1314](1314-refusal-fails-the-next-users-block.md) and [1320](1320-too-large-weighs-later-objects.md) left.

| How it shows | Cause |
|---|---|
| After a restore, a token that was used both before and after the backup gives an error in place of its result | The cluster has not listed that backup: a guest or another cluster took it, 1,024 have followed, or the listing could not commit |

Nothing is applied.

A second was an error for a pool's next user after a `WATCH` that was itself wrong. [Such a `WATCH` is now answered `OK`](1551-block-runs-on-a-new-connection.md), so its client says `UNWATCH`: `a_watch_that_fails_spoils_no_block_of_the_next_user_of_its_connection`.
One before login or inside `ONCE` still bars the next `EXEC`. No library takes it for a `WATCH` that stands, so that block and a next user's are the same bytes.

**Fixed.** A third was `TooLarge` under the priority token, for objects that a body wanted only while a key was alive. It is now run again, in a [standstill](154-keys-that-keep-expiring-cost-retries.md).
`the_tokens_holder_is_not_refused_for_what_has_grown_too_large_after_its_time` in `crates/harbor/tests/library/standstill.rs` shows that.

**The token,** by reasoning. Two clusters' uses have no order but by wall clocks, so there the error must stay. A count in the backup would not replace the list, since disks that are put back reach the same count again.
A guest's backup could be listed by its hub, which would need a new message. The guest cannot do it: it may write none of the cluster's own keys, and one that may only read writes nothing. That was not built.

**Test.** `a_token_that_was_used_again_has_its_result_after_a_guests_backup_is_restored` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail. `a_restore_gives_no_result_of_a_token_that_may_be_the_earlier_one` pins the error for two clusters.
