# 4134. A killed rebuild leaves a hidden index that refuses rows for good

**Status:** fixed

**Found by.** A tester of tables, at 54d25a59. No release has it.

**How it showed.** A newer program dropped `optional`, and was killed in `build_indexes`. The older one built its indexes, and still could not store a row without the field.

**Cause.** Writers keep an index that is being built to replace another. A build that was content with the first never looked at the second.

**Fix.** Once all that a build declares is ready, it drops any unfinished index of the same names. If that one's builder is alive, it begins again. To drop them any earlier would let two builds undo each other for ever.

**Test.** `bug_4134_a_build_drops_a_replacement_that_another_left_unfinished` in `crates/harbor/src/tree/table/tests.rs`.
