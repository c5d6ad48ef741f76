# 1080. The operator's word outlasts an interrupted command

**Status:** open

**Found by.** A tester of changes of members, on real processes at 3a34da86. It is in 370d2925 too.

**How it shows.** On two nodes, `cluster add --old-copies-destroyed` stores its order and is interrupted while its joiner hangs. The operator takes snapshots again, finishes with a plain `cluster add`, and later grows to six without the word. If the first two hosts go back to those snapshots, they start a second cluster, which serves old values and acknowledges writes.

**Cause.** The word is stored in `Growth::vouched_for`, and `note_membership` forgets the earlier memberships when the change happens, however late that is. So the word covers copies made after its command has ended. `--help` and the runbook said that copies could resume at that end.

**Proposed fix.** Let an order without the word take a stored one back, and have `status` show one that still holds. Neither was tried. `--help` and the runbook now say that copies may resume only after "Added" or "Removed", which avoids the bug but does not fix it.

**Test.** `an_order_without_the_word_does_not_inherit_that_of_an_interrupted_one` in `crates/core/src/views/tests/growth.rs` is expected to fail.
