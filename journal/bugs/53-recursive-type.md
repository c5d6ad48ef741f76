# 53. Reading through a recursive type ends the process

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A list was read as `struct Chain(Option<Box<Chain>>)`. The stack overflowed.

**Cause.** The CBOR library limits the depth of lists and maps, but not of options and newtypes.

**Fix.** `encoding/typed/reader.rs` counts those, at any place in the value, and gives `Error::Encoding` after 256. Where serde reads from its own buffer, we are not asked: that is [bug 102](102-endless-type-in-serdes-buffer.md).

**Test.** `a_type_that_wraps_only_itself_is_refused_another_types_value` in `crates/harbor/tests/library/values.rs`. Without the fix, the process dies of SIGSEGV. The first reproduction no longer shows.

**Review.** Read, and the tests of deep values run. What `set` accepts is never too deep for the new count. Nothing found.
Later run: such types as a map's key or value, a field, each kind of variant, transparent, and in pairs, over numbers, strings and bytes. Each was refused.

**Cost.** Each typed read passes through one more layer. Not measured.
