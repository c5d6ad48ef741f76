# 85. `write-off` refuses the member that the cluster waits for

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** The power failed before `add` had rewritten the file. A new member did not come back, and `write-off` said that there was no such member.

**Cause.** With no view, the command took the file's word on who the members are.

**Fix.** It accepts the file's joiners too. The coordinator knows the members, and does its own counting.

**Test.** `a_member_that_the_file_still_calls_a_joiner_can_be_written_off` in `crates/cli/tests/operate/founding.rs`. Without the fix the command is refused. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Only read: the coordinator counts written-off members against the log's members, so listing joiners cannot make a majority pass for a minority. Nothing was found.

**Cost.** None known.
