# 102. A type that wraps only itself overflows the stack within a tagged or untagged enum

**Status:** open

**How it showed.** A number was read as an untagged enum that holds `struct Endless(Option<Box<Endless>>)`. The process died of SIGSEGV.

**Cause.** For tagged, untagged and flattened types, serde first copies the data into a buffer, and then reads from that. Its reader has no limit on options and newtypes.

**Tried.** The fix of [bug 53](53-recursive-type.md) counts wrappers in our reader, and does not help. No reader can: the recursion is between the program's type and serde, and calls nothing of Harbor's.
It is a body that overflows its own stack. The fix would be a limit in serde.

**Test.** `so_is_one_that_reads_from_serdes_own_buffer` in `crates/harbor/tests/library/values.rs` is expected to fail. It reads in a child process.

**Review.** Read, and its test run. No way was found either: once serde has its buffer, none of Harbor's code is called.

**Cost.** None known.

**Known issue.** A type that wraps nothing but itself, such as `struct N(Option<Box<N>>)`, ends the process if it reads another type's value from within a tagged, untagged or flattened type. Give such a type a second field.
