# 4218. A line that is printed as a node opens a file may land in it

**Status:** open

**Found by.** A reader of the project's records at 4d2deb90. It is what the fix of [229](229-file-becomes-stderr.md) left. It has never been seen.

**How it would show.** The node has made sure that the standard streams are open. Another thread then closes one, the node opens a file, which gets that number, and a thread prints before the node has moved the file away.
The line overwrites the start of the file. Checksums notice that, and the disk then counts as damaged. A lone node would refuse to start.

**Cause.** Linux gives every new descriptor the lowest free number.

**Tried,** by reasoning only.
- No call opens a file above a given number. `dup3` and `F_DUPFD` need the first descriptor, and `pidfd_getfd` and a socket's rights take the lowest too.
- Opening it read-only first does not help, since opening it again for writing has the same race.
- A thread with a table of descriptors of its own (`unshare`) would be safe, but all of the disk's work would have to stay on it, and containers often forbid that call.

**Test.** None: the window is two system calls wide, and only a pause put between them would show it. `a_file_does_not_keep_the_number_of_a_stream_that_was_closed_as_it_opened` in `crates/harbor/src/os/standard_streams.rs` guards the rest.
