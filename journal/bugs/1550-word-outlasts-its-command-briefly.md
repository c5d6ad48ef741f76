# 1550. The operator's word outlasts a killed command by ten seconds

**Status:** open

**Found by.** A second reader, in what the fix of [1080](1080-word-outlasts-its-command.md) left.

**How it shows.** A command with `--old-copies-destroyed` is killed, the disks are copied at once, and then its joiners come. The cluster then grows past the bound of its first members. A minority that goes back to those copies starts a second cluster. The runbook says to wait until `status` no longer mentions the word.

**Cause.** A leader acts on a word for 10 s after it last heard it, and an order may be delayed on its way.

**Proposed fix,** not tried. Forget the earlier memberships only when the command confirms its word after the change.

**Test.** `copies_made_just_after_a_command_was_killed_do_not_serve_alone` in `crates/core/src/views/tests/growth.rs` is expected to fail.
