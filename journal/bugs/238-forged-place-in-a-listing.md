# 238. A forged place in a listing overflows

**Status:** fixed

**Found by.** The disk fuzzer, on seed 7000703 at 3288264.

**How it showed.** A node with overflow checks panicked at its first read of the log. It takes a record that is mangled and has the right checksum.

**Cause.** A segment's first record lists where the records of the one before lie. Those offsets were taken on trust, and one near 2^64 overflowed when its length was added.

**Fix.** Offsets decode only up to 2^60, like epochs and serial numbers. A record with a greater one is damaged, and the segment that it would have listed is read whole.

**Test.** `a_listing_with_a_place_beyond_any_disk_is_damage` in `crates/core/src/log/store/record.rs`, which fails without the fix. The seed now passes.

**Review.** A tester read the change, and forged no record.

**Cost.** None.
