# 1216. A recursive untagged enum can still end the process

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 102](102-endless-type-in-serdes-buffer.md) left.

**How it shows.** Text is read as an untagged `enum Term { Number(u32), Bracketed(Box<Term>) }`. The stack overflows if that is a procedure's argument or result, on a thread with 2 MiB or less, or if the program is built with `panic = "abort"`.

**Cause.** The guard in `encoding/typed/misfit.rs` unwinds only once a reading has used 2 MiB of stack.

**Proposed fix.** Check and read arguments and results on a body's stack. Nothing is known for `panic = "abort"`.

**Test.** `an_argument_that_a_recursive_enum_cannot_read_back_is_refused_on_a_small_stack` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail.
