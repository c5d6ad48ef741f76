# 3. After an interrupted `add`, one lost disk founds a second cluster

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** `add` was stopped after its order, so the newest file still called two members joiners. The first node lost its disk, and served alone. An old disk did the same.

**Cause.** A founder was not told of its file's joiners. A cold start also ignored the joiners in its own log, and every file but the coordinator's.

**Fix.** A file with a joiner founds nothing. A cold start [waits for joiners](../founding.md#the-rules), of the log or of any member's file, if they could have made the members a minority. `status` names members that the file still calls joiners.

**Test.** `an_old_disk_waits_for_the_joiners_of_its_file`, `an_old_disk_waits_for_the_joiners_of_its_log_whatever_its_file` and `old_disks_heed_the_file_of_any_one_of_them` in `crates/core/src/views/tests/founding.rs`; the model in `crates/core/tests/model/growth.rs`. With the wait for joiners and the asking for files switched off, all three fail. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Review.** Broken, and mended. The count of joiners assumed that every old member was still one. Node 3 replaced node 0 while node 2 was down, and node 1's disk was put back. With node 0 erased or written off, nodes 1 and 2 served without the lone joiner. Now any joiner is waited for if a member is missing or blank. `a_lone_joiner_is_waited_for_if_it_may_have_replaced_a_member_whose_disk_is_gone` failed before that, with two views under one id. Below format 28 only the first member's file counts, as before: see [bug 101](101-old-disks-with-old-files.md).

**Cost.** After a power cut in the middle of an `add` of two nodes or more, the cluster may wait for those too. So it does for a single one, if a member is missing or blank. If they are gone for good, that can take a forced start. Two new messages in format 28, and one more round trip in a cold start if files differ from the log.
