# 327. A visitor that takes only the integer for which it asks cannot read its stored values

**Status:** fixed

**Found by.** A second reader of the typed values, at 3115f2f7.

**How it showed.** A `Deserialize` that was written by hand, with `deserialize_i64` and only `visit_i64`, was refused each number above -1. So were those of `i128` and `u128`. Earlier builds store and read them.

**Cause.** The new reader chose the visitor's method by the number's sign and size. `ciborium` chooses it by the request.

**Fix.** By the request, if the number fits.

**Test.** `a_visitor_gets_the_kind_of_integer_for_which_it_asks`. Without the fix, it fails.
