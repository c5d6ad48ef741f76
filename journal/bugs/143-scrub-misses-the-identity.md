# 143. The scrub skips `identity.toml`

**Status:** fixed

**Found by.** A tester of the core.

**How it showed.** That file was damaged on one node of three, and ten scrubs later on another. All looked healthy until a power cut, and then both refused their directories. It is what [bug 91](91-scrub-misses-views-files.md) left over.

**Cause.** Only a start read the file, and only a new format wrote it.

**Fix.** A node writes it afresh from memory twice in each period of the scrub, as it does its `views` files.

**Test.** `the_identity_of_every_node_may_rot_in_turn` in `crates/cli/tests/operate/disks.rs`. Without the fix the damage stays.

**Review.** A tester damaged or deleted the file 12 times, between kills and wipes. It was always mended.
That first fix wrote a draft and renamed it, and the test of rot once failed on the draft as it vanished. So might a copy of a running node's directory. The file is now written in place.
Another tester read the last mend, ran it with a scrub every 2 to 4 s, and found nothing. Only read: a write in place probably cannot mend a sector that gives a read error.

**Cost.** Two small writes a day on each node.
