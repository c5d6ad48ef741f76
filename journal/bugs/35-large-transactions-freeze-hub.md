# 35. Eight large transactions on the same keys freeze one hub after another

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** Eight scripts named the same 10,000 keys of 2,000 bytes. Four views ended, and a bystander waited 43 s.

**Cause.** A turn was listed as a follower once for each object that it shared with the turn ahead. While its member's window was full, each of those entries weighed all its objects again: 400 million look-ups in one poll.
Granting a turn and handing its objects off were quadratic too.

**Fix.** A follower is listed once, and waits for its member's window once. A [wide](34-wide-transactions-end-views.md) turn takes no handoffs, and a member finds what it hands off by binary search. Each step of a turn counts against the hub's quota.

**Test.** `large_transactions_on_the_same_objects_cost_their_hub_no_more_than_on_different_ones` in `crates/sim/tests/wide.rs`. Without the fix one poll works on about a million objects. The first reproduction no longer shows.

**Review.** A second reader ran 300 scripts at once on three real nodes: 200 read the same 60 MB, and 100 wrote 12 MB of it. All committed in one view, within 61 s on a busy machine, and a bystander waited 0.8 s at most.

**Cost.** A turn on more than 64 objects waits until the hub has accepted the writers ahead. No format changes.
