# 3008. A mended store hides its older packs

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** The last 64 KiB of an ended tenure were zeroed, in one store after another. Each time the scrub found that, and the members repaired it. The next start of all lacked every earlier epoch of those tenures.

**Cause.** A start finds packs by a chain of heads. A running member has them in its index, so it repaired only the slices that it could not read, and kept counting on those that the chain no longer reached.

**Fix.** After any damage in its store, a member walks its tenures as a start would, before it calls itself caught up. What [the check](../belief.md) does not find is damage too, and is repaired into the member's own files. That costs one read for 128 packs.

**Test.** `bug_3008_packs_behind_damaged_ones_are_repaired_too` in `crates/sim/tests/log/belief.rs`, and the random damage there.
