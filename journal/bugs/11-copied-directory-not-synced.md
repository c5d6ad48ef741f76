# 11. A power cut after moving disks stops every node

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** Data directories were copied with `cp`, and the nodes started on the copies. After a power cut each refused its directory, since `identity.toml` was empty.

**Cause.** A start synced the log and the `views` files, but not `identity.toml`, nor the directory's own entry in its parent.

**Fix.** A start also syncs `identity.toml`, the configuration of `Harbor::open`, and every directory on the way to the data, both as the path is spelled and as its links lead. A parent that the node may not read is passed over.

**Test.** `a_copy_of_a_data_directory_outlasts_a_power_cut_once_a_node_has_started_on_it` in `crates/cli/tests/operate/disks.rs`. Without the fix the node refuses its directory after the cut. The reproduction no longer shows.

**Review.** By reading, every file in the directory that a start trusts is synced. A cluster file or TLS files outside it are not. Nor is the folder of a link in the middle of a chain of links. The operator must sync those.

**Cost.** A few more syncs at each start.
