# 1221. A link that loses large packets pauses commits again and again

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 220](220-several-bad-ways.md) and [bug 250](250-tries-at-a-change-of-membership.md) left.

**How it shows.** While an MTU is wrong, everybody pauses for some seconds about every ten minutes. The first try at a change of members beside such links stalls commits too. A member that draws only such ways to its hub refuses after 11 to 21 s.

**Cause.** A way is found to be bad only by trusting it with real work, and that finding lapses, as does a link's use of small segments.

**Proposed fix.** Try a way with large packets before it gets work. Let a link fall back to one small packet at a time, which would also mend [bug 246](246-cold-start-beside-a-sick-node.md).

**Test.** `a_wrong_mtu_pauses_commits_only_at_first` in `crates/sim/tests/weak_spots.rs` is expected to fail. It shows the pauses that return.
