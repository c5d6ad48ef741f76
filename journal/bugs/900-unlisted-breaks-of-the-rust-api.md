# 900. The changelog lacks some breaks of the Rust API

**Status:** fixed

**Found by.** A tester of the manual.

**How it showed.** Seven uses of 7147bca1's API no longer compiled, and no upgrade step named them.

**Cause.** Six were removed or changed along with the old formats and the coming of guests. The seventh was an accident: `Object` lost `UnwindSafe` and `RefUnwindSafe` when it began to hold upgrade functions.

**Fix.** `Object` has both traits again, and the changelog has steps for the other six.

**Test.** `an_object_may_be_lent_or_given_to_catch_unwind` in `crates/harbor/tests/library/values.rs`, which does not compile without the fix.

**Cost.** None.
