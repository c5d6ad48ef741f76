# 3011. The scrub reads neither a store's marks nor its heads

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** In one store after another, an ended tenure's marks were zeroed, and a bit was flipped in its last head. Five scrubs passed each time, and found nothing. The next start of all lacked those tenures.

**Cause.** The scrub read only the slices in the index.

**Fix.** Twice in each period, the scrub has the member read every mark, and run [the check](../belief.md). It costs one read for 128 packs.

**Test.** `bug_3011_the_scrub_finds_damaged_marks_and_heads` in `crates/sim/tests/log/belief.rs`, and the random damage there.
