# 1212. The program's addresses are less random than usual

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It came with [work on speed](../runtime-path.md).

**How it shows.** `harbor` is loaded at a multiple of 2 MiB, which leaves 19 of 28 random bits. Up to 2 MiB of its heap lie at a fixed distance from its code.

**Cause.** A linker flag in `crates/cli/build.rs`, and an aligned static in `crates/alloc/src/dense.rs`, both for huge pages.

**Fix.** The flag is gone, and with it the code's huge pages. The dense page is mapped at run time, apart from the code.

**Test.** `the_program_may_be_loaded_at_any_page`.

**Cost.** The code's huge pages had saved a plain member about 3% of its processor time.
