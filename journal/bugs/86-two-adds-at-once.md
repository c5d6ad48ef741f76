# 86. After two `add`s at once, a cold start waits for a stranger

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** One `add` ended while another's node was still awaited. After a power cut, all members waited for that node.

**Cause.** The first command struck `joiner` from every node of the file.

**Fix.** It strikes it only from the nodes that it has seen become members. Of two commands that pick the same id, the second is refused.

**Test.** `an_add_leaves_the_joiner_of_another_alone_and_a_cold_start_does_not_wait_for_it` in `crates/cli/tests/operate/founding.rs`. Without the fix the other command's node is no joiner any more. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Only read. Nothing was found.

**Cost.** None known. Several joiners that are left in the file may still be waited for, as [bug 3](03-interrupted-add.md) demands.
