# 1080. The operator's word outlasts an interrupted command

**Status:** fixed

**Found by.** A tester of changes of members, on real processes at 3a34da86. It is in 370d2925 too.

**How it shows.** On two nodes, `cluster add --old-copies-destroyed` stores its order and is interrupted while its joiner hangs. The operator takes snapshots again, finishes with a plain `cluster add`, and later grows to six without the word. If the first two hosts go back to those snapshots, they start a second cluster, which serves old values and acknowledges writes.

**Cause.** The word is stored in `Growth::vouched_for`, and `note_membership` forgets the earlier memberships when the change happens, however late that is. So the word covers copies made after its command has ended. `--help` and the runbook said that copies could resume at that end.

**Fix.** A command's word is brief: the command repeats its order every 3 s, and a leader that has not heard it for 10 s logs that the word has lapsed (`views/leader/brief_word.rs`). A new leader changes no members on such a word until it has heard it itself, since the cluster may have been stopped and copied meanwhile. An order without the word takes back the stored one for its nodes. A removal that needs the word ends with it, or it would hold up every cold start. `status` shows a word that holds.

**Options.** Taking the word back is not enough by itself: a joiner that wakes up needs no second command. A program's word stays as it was, since its call returns at once and names the time until the nodes have joined. The model of growth is unchanged: a word that has ended leaves the state of an order without one, or of a withdrawal.

**Test.** `an_order_without_the_word_does_not_inherit_that_of_an_interrupted_one` in `crates/core/src/views/tests/growth.rs` failed before. The three tests after it cover the lapse.

**Cost.** No cluster can see at once that a command was killed, so the word outlasts it by 10 s, or by longer if its last order is delayed. A change with the word waits up to 3 s for each new leader.

**What was left** is mended in [1550](1550-word-outlasts-its-command-briefly.md).
