# 1550. The operator's word outlasts a killed command by ten seconds

**Status:** fixed

**Found by.** A second reader, in what the fix of [1080](1080-word-outlasts-its-command.md) left.

**How it shows.** A command with `--old-copies-destroyed` is killed, the disks are copied at once, and then its joiners come. The cluster then grows past the bound of its first members. A minority that goes back to those copies starts a second cluster. A command that was suspended and resumed gave its word again.

**Cause.** The word spoke of the future: of all copies until the change. No timer can end that at the moment a command dies.

**Fix.** The word now speaks only of the past. A command's order merely announces it. The command then sends `Confirm` with the *stage* that it has seen, which rises with each order and each change. That says that the copies which exist now are destroyed, so it stays true however late it comes. The change takes place only in a confirmed stage. Any start from later copies then finds the order, and waits for all the new members. The membership before the change is forgotten only if the command confirms once more, after it. A command that gets `SIGCONT` gives no word again, and fails.

**Options.** Confirming only after the change is not enough, since the change itself may pass the bound. Nor is confirming only before it. The model finds a second cluster in each (`WordEnds` in `crates/core/tests/model/growth.rs`). The timer stays, only to drop a removal that cannot go on.

**Test.** `copies_made_just_after_a_command_was_killed_do_not_serve_alone` and `a_word_that_comes_late_covers_no_copy_that_was_made_after_it` in `crates/core/src/views/tests/growth.rs`, and `a_command_that_was_suspended_does_not_give_its_word_again` in `crates/cli/tests/operate/growth.rs`.

**Cost.** A few more entries in Raft's log for each such change. After a command that was killed, the next change may ask for the word again. A command whose whole machine is paused cannot tell, and counts as running.
