# 3078. An import skips its checks of types

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** Lines with `stored` went into a table of another type, or with a mistyped key, and its queries then failed. An edited export's values were not checked by the shared types in that same file.

**Cause.** `stored` was trusted wherever it went, so that rows of older types could come back. The shared types were read once, from the cluster.

**Fix.** A key is always checked. Stored bytes are checked too, unless they come from a place of the very same type. The file shows that by its definition or its shared types, or a line by a digest in `under`. A file with other shared types is read again by those.

Format 31 wrote no digest. So a value of an older type in its CSV files, or in an export of a prefix without `harbor:types`, now needs `--unchecked` where the cluster has a type for it.

**Test.** `bug_3078_stored_bytes_and_the_files_own_types_are_checked_too` in `crates/cli/tests/operate/data/files.rs`.
