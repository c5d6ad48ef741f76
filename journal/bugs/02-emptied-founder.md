# 2. A founder with an empty disk and its old cluster file founds a second cluster

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A cluster grew from one node to three. The first came back with an empty disk and its first file. It called a taken key free, and went on alone.

**Cause.** A cold start took empty disks for a new cluster.

**Fix.** [Founding is asked for, once](../founding.md). `harbor found` leaves a mark in the data directory, and the first view uses it up. Without the mark a node waits for its cluster, even if all disks are empty.

**Test.** `an_emptied_founder_founds_nothing_with_an_old_file_or_an_unfinished_one` and `a_new_configuration_founds_its_cluster_only_once` in `crates/cli/tests/operate/founding.rs`. With the mark ignored, both fail: the node serves alone. The reproduction no longer shows. Tests that start a new cluster from a saved file now found it first. Their checks are as they were.

**Review.** Run on real processes: `harbor found` again, by mistake, on one emptied disk of five and then on three. The one rejoined with the data, and lost its mark. The three were refused. With a file that lists only marked disks it does found a cluster, as it was told to. Only read: the service file never founds, and the Compose example only when it makes a new cluster id.

**Cost.** A new cluster from `harbor init`, or from a file written by hand, needs `harbor found` on each host. A cluster whose disks are all empty no longer starts afresh by itself. The Compose example mounts its volumes one folder deeper.
