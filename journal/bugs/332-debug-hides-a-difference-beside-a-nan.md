# 332. Beside a NaN, a `set` does not see what a hand-written `Debug` hides

**Status:** open

**Found by.** The developer of the rule for typed values.

**How it showed.** `struct Gauge(f64, #[serde(skip)] u8)` has a `Debug` that prints only the float. `Gauge(1.0, 1)` is refused. `Gauge(NAN, 1)` is stored, and reads back as `Gauge(NAN, 0)`.

**Cause.** `set` can ask a value three things: what it tells serde, whether it is `==` to another, and its `Debug` form. `Gauge(NAN, 0)` reads back whole, and `Gauge(NAN, 1)` gives the same three answers:
serde skips the field, neither is equal to anything, and `Debug` hides it. So any rule takes both or refuses both. Untagged twins that print alike are the same case.

**Tried.** By reasoning only.
- To refuse both is to refuse every NaN, since nothing tells a derived `Debug` from another. Programs that store NaNs would fail on their data.
- To put a number in the NaN's place, and then use `==`, needs a copy of the value. Only serde can make one, and it drops the very field.
- Memory cannot be compared, for its pointers and padding.

So where `==` is silent, `Debug` is the only equality that the type defines. It is trusted as a hand-written `==` is, which can hide the same field with no NaN. No stored data is lost: a `get` is checked without either. Python compares the fields themselves.

**Test.** `beside_a_nan_only_what_debug_shows_can_be_told_apart` shows that the answers are the same. There is no fix for it to fail without.

**Left,** as [the manual](../../docs/limits.md#what-a-type-calls-equal) states.

**Verdict.** It follows from a choice, which is to accept NaNs. So it counts as open.
