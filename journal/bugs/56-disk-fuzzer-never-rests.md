# 56. The disk fuzzer fails on seed 773000475

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** With a forged number in the `views` file, a node logged hundreds of thousands of empty epochs.

**Cause.** The recovery point said that the log began far beyond its end, and nothing checked that. Recovery took all the epochs between for a tail, and logged them again.

**Fix.** A recovery point whose log begins after its first epoch is invalid. A home also refuses a plan whose log begins beyond what is durable, since a record's label could say the same.

**Test.** `no_forged_number_in_the_views_files_keeps_a_node_from_rest` in `crates/fuzz/src/targets/disk.rs`. Without the fix it fails with the report's very message, at the same operation and segment. The seed itself now draws other inputs, since a lone node writes other records.
So the seed was run at 86b2857, where it failed on its 444th input, and that disk was kept. `a_node_comes_to_rest_on_the_disk_of_seed_773000475`, in the same file, starts on it. Without the fix it never comes to rest either.

**Review.** A second reader ran the seed again, and 3,000 more inputs: no panic. By reading, no honest plan or recovery point is refused, since the log's start comes from an epoch that is durable.

**Cost.** None known.
