# 1040. A lone node serves an older copy that was put back under it file by file

**Status:** fixed

**Found by.** A tester of the fix of [bug 812](812-replaced-directory-loses-writes.md).

**How it showed.** An older copy came back under a running lone node: by a rename of each file, by `rm -r` and `cp`, or by `mv` and `cp`. The node stopped. Its next start served the old value of an acknowledged write.

**Cause.** [The marks](../marks.md) were handed on only if the whole directory had been swapped. And they went into the copy's own file, which a `cp` that was still running then wrote over.

**Fix.** A node that has lost any file or its directory first lets no more writes count, and then hands its marks on (`disk/outer_marks.rs`). An idle one notices too that its `marks` were replaced.
They go into a file of their own beside the directory, and into another inside it if a copy is there already. A start adds them to the directory's own, and a salvage reads them. A start on an empty directory discards them.

| Elsewhere | Verdict |
|---|---|
| `rsync --delete` | The file beside the directory outlasts it |
| A second copy is put under a node that refuses the first | It hands on all its slots, and a start reads them all |
| The directory is gone, and its parent is not writable | Nothing can be noted, and the node logs that. Making the directory again would turn the operator's `cp` or `mv` into one that nests |
| A copy is written over the files in place | Not noticed, since no inode changes. It passes for a disk that was put back while its node was stopped |

**Test.** The three tests `an_older_copy_that_...` in `crates/cli/tests/operate/older_copies.rs`.

**Cost.** Two more system calls for each sync on a node that has marks. Such a node may leave one small file outside its directory.
