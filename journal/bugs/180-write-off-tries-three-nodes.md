# 180. `write-off` tries only the three highest ids

**Status:** fixed

**Found by.** A tester of the fixes for the operator's tools, at 25aef0bf.

**How it showed.** With two dead links among the highest ids, `write-off` ended with "not done in 60s", and never tried the node that reached everybody.

**Cause.** Each node had a turn of 20 s, and every run began with the highest.

**Fix.** It chooses its node by the census, as in [bug 179](179-forced-by-a-cut-off-node.md), and asks in a random order. The turns are gone.

**Test.** `a_write_off_goes_to_a_node_that_hears_the_others` in `crates/cli/tests/operate/membership.rs`, in which the three highest are cut off. It fails without the fix. The tester's script holds, but in one run it did so just before this fix too, after the changes to relays.

**Review.** A tester's 70 random outages had no write-off that served old data. But the order could stick to a node that had been evicted while it was cut off. A node that any other calls removed is no longer chosen. `a_node_that_was_removed_while_it_was_cut_off_has_no_say_in_a_start` fails without that, and the tester's script holds.
Another read that mend, ran write-offs, and found nothing.

**Cost.** That of bug 179.
