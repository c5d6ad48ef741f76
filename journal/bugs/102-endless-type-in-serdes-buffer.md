# 102. A type that wraps only itself overflows the stack within a tagged or untagged enum

**Status:** open

**Found by.** The developer who mended bug 53.

**How it showed.** A number was read as an untagged enum that holds `struct Endless(Option<Box<Endless>>)`. The process died of SIGSEGV.
So it did if text was read as the untagged `enum Term { Number(u32), Bracketed(Box<Term>) }`, a sibling that a real program is likelier to have.

**Cause.** For tagged, untagged and flattened types, serde first copies the data into a buffer, and then reads from that. Its reader has no limit on options, newtypes and untagged variants.

**Tried.** The sibling is fixed. A variant that fails makes an error of the reader's type, and ours unwinds the stack once a reading has used 2 MiB of it (`encoding/typed/misfit.rs`). `get` then gives `Encoding`.

That cannot reach `Endless`. Serde's reader is generic in nothing of ours but the error, and this type makes none: any data but null is `Some` of the same data. Nor does it allocate on its way down.
So none of Harbor's code runs between the end of the copying and the overflow. Only what comes before and after is left. Neither was built:
- **Before.** Nothing names the types that read from the buffer. They could be probed, with data that ends in null at one place after another. That is a reading for each part of the value, at every `get` of any tagged type.
- **After.** A handler of SIGSEGV could leave the run's stack behind. But it cannot know that the fault was not within the allocator, and the frames would end with no destructor run. That is undefined behaviour.
  It could soundly put the thread to sleep for ever. That gives no `Encoding`, costs a thread and 4 MiB each time, and hangs the whole node if the thread held a lock.

A later trial found a probe that is safe: a null within several `Some`. `Endless` reads that to its end, and `struct W(Option<u32>)` refuses it.
But a struct stops at the first field that refuses, so the fields after it are not probed. It still takes a reading for each part at every `get`, and was not kept.
Nor can a look at the remaining stack help, since nothing of ours runs to take it.
Nor can a write be refused. The fatal data is any number or text, and the type that writes it is another, with no fault.

The fix belongs in serde, as a limit like that of [bug 53](53-recursive-type.md).

**Test.** In `crates/harbor/tests/library/values.rs`, `an_untagged_enum_that_holds_itself_is_refused_what_no_variant_takes` ends its process without the fix.
`a_type_that_wraps_only_itself_is_refused_in_serdes_own_buffer` is expected to fail. It reads in a child process.

**Review.** The open part was read, and its test run. No way was found either. Another read the argument, and **it holds:** serde calls nothing of ours on the way down.
Probing with null would not even help, since `Endless` and `struct W(Option<u32>)` answer null alike, and any other data is fatal.
The sibling's fix was read, and its test run. With `panic = "abort"` it would have ended the process in a sound reading that took over 2 MiB of stack. It now stands aside there; no such build was run.
A procedure's arguments and result were also read on the caller's own stack, which was [bug 1216](1216-recursive-enum-overflows-a-small-stack.md).

**Cost.** None known. The fix needs unwinding, so a program that is built with `panic = "abort"` still ends. Until it is stopped, such an enum copies its data at each level, so a large list may still take all memory.

**Left,** as [the manual](../../docs/limits.md#types-that-never-end) states. A type that wraps nothing but itself, such as `struct N(Option<Box<N>>)`, ends the process if it reads another type's value from within a tagged, untagged or flattened type. Give such a type a second field.

**Verdict.** A limit in serde would mend it. So it counts as open.
