# 1221. A link that loses large packets pauses commits again and again

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 220](220-several-bad-ways.md) and [bug 250](250-tries-at-a-change-of-membership.md) left.

**How it shows.** While an MTU is wrong, everybody pauses for some seconds about every ten minutes. The first try at a change of members beside such links stalls commits too. A member that draws only such ways to its hub refuses after 11 to 21 s.

**Cause.** A way is found to be bad only by trusting it with real work, and that finding lapses, as does a link's use of small segments.

**Fix.** What a path carries is found by [trials](../link-progress.md#trials) on connections of their own, and the finding stands until a trial passes. The term of ten minutes is gone.
A node that knows of one bad path tries every other as soon as it hears that peer, and so before a new view, a joiner or a detour gives it large packets.

**Test.** `a_wrong_mtu_pauses_commits_only_at_first` in `crates/sim/tests/weak_spots.rs`, with only its mark removed, and `crates/sim/tests/paths.rs`.

**Cost.** A node still finds its first bad path with real work, which waits for seconds and may be refused. To try every link beforehand would double the connections that a healthy cluster opens.
A bad path gets a trial every 12 s.
