# 844. `OtherFields` hides a declared upgrade

**Status:** fixed

**Found by.** A tester of the Rust library, by following the manual, at 370d2925.

**How it showed.** `hours` became `minutes`, and both types had `OtherFields`. A value from before an added field read as `minutes: None`.

**Cause.** The first type with the best fit won, and a field that a type only carried counted as one that it knew.

**Fix.** No order of declaration decides any more (`encoding/typed/choice.rs`, for both languages). A reading gives way only to one that is better in its fit or in the fields that it knows by name, and worse in neither. Those that are left must agree, or the read fails. `set` makes the same read. Bugs [1050](1050-struct-wins-a-value-from-a-map.md) to 1054 corrected that rule.

We first meant to upgrade every reading that keeps the data, and refuse any difference. That refuses the manual's own recipes: with `OtherFields`, each type keeps the other's values, and an `f64` keeps every `u32`.
To rank a carried field last mends this case alone: with `skip_serializing_if`, the wrong type fits exactly.

**Elsewhere.** A hub read a call's arguments by any fit, and so could commit with a field unread. It now sends the call home unless it reads them just as the caller does. Results of procedures and tokens have no declared older type, so there is nothing to choose: they read as an `Object` with no upgrade does.

**Test.** `encoding/typed/tests/choices.rs` draws values for each pair of eight types, in both directions. It caught a first version in which the present type won ties. `a_hub_that_would_only_carry_an_argument_sends_the_call_home`.

**Cost.** Where upgrades are declared, each type reads each value, and a `set` reads once more. A call of a procedure writes its arguments twice more. A value that two types could both have stored, with two meanings, is refused.
An old map that has just the keys of the present struct's fields is read as that struct, as before: it is the same data under the same names.
