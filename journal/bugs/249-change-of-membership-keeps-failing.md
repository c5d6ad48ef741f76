# 249. A change of membership that cannot be stored stops a sound majority

**Status:** fixed

**Found by.** A developer, in the simulator. It is a sibling of bug [248](248-hung-disk-during-a-removal.md).

**How it showed.** As an `add` or `remove` began, the data links of half the new members stopped carrying anything, such as those of the joiner in a change from one node to two. Most of the old members were sound, but served nothing.
With a disk that took 3 s for each write, the change was begun and given up every 3 s.

**Cause.** The views did end. But each had the new members again, since those answered heartbeats, or had just finished a write.

**Fix.** If a change fails for a hung disk, or its views keep ending on complaints, the old members serve for four calm periods before the next try (`views/leader/view_changer.rs`). A forced start has no such pause. Who may vote, coordinate or count is unchanged.
Once the view has its recovery point, the new members are the cluster, and it needs a majority of them, as before.

**Test.** `crates/sim/tests/failing_changes.rs`, which also tries bug 248 in ten kinds of change.

**Review.** It held for a tester in six kinds of change. Commits stalled for 5 to 9 s at each try, which is bug 250.

**Cost.** After such a failure, every change of membership waits for 16 s, or for a new leader. Each try stalls commits, which is bug [250](250-tries-at-a-change-of-membership.md).
