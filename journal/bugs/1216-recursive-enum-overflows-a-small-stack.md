# 1216. A recursive untagged enum can still end the process

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 102](102-endless-type-in-serdes-buffer.md) left.

**How it shows.** Text is read as an untagged `enum Term { Number(u32), Bracketed(Box<Term>) }`. The stack overflows if that is a procedure's argument or result, on a thread with 2 MiB or less, or if the program is built with `panic = "abort"`.

**Cause.** The guard in `encoding/typed/misfit.rs` unwinds only once a reading has used 2 MiB of stack.

**Fix.** Outside a body, a value is now read on a spare stack of a run's size (`body/stack.rs::with_room`). `Entry::decode` had the same fault.

With `panic = "abort"` nothing can be done. Our only code on serde's way down is the making of an error. If that returns, serde goes on to the next variant. If it does not, and cannot unwind, it is left with the choices that [bug 102](102-endless-type-in-serdes-buffer.md) rules out under "After". So that case is part of that limit.

**Test.** `an_argument_that_a_recursive_enum_cannot_read_back_is_refused_on_a_small_stack` in `crates/harbor/tests/library/weak_spots.rs`.

**Cost.** Each thread that calls procedures or decodes entries keeps a stack of 4 MiB, of which it uses only the pages that it touches.
