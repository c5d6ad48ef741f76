# 2112. Containers with boot ids of their own each count the same free space

**Status:** fixed

**Found by.** A reader who set our assumptions beside the sources of LXC and systemd-nspawn, and then mounted such ids by hand.

**How it showed.** As [1742](1742-containers-count-the-same-space.md) did: three nodes on 300 MiB took 79 MiB of data, where 57 is right. In subvolumes of btrfs, with one boot id, they took 72 for 54. Nothing was lost.

**Cause.** A node named its file system by the boot id, its directory's device and the size. Those containers each get a boot id. Each subvolume of btrfs has a device of its own, and each dataset of ZFS a device and a size.

**Fix.** One rule, in `os/mounts.rs`, says where a directory's space comes from: the device of its *mount* and the size, or on ZFS the pool. It serves both for the directories that a node can see and for the name that it tells its hub.
That name begins with the id of the kernel's own file system in memory, which is drawn at each boot, and which no container replaces (`os/boot.rs::kernel_name`).

| A name for the machine, or the disk | Verdict |
|---|---|
| None: the file system's own id | Machines from one image have the same. On XFS it is only the device, and on btrfs it differs by subvolume |
| The wall clock less the time since the boot | It changes whenever the clock is set |
| None: nodes with the same free bytes share them | Equal disks that hold equal parts of the log would look like one |
| **`f_fsid` of a `memfd`** | Chosen, and the only one built |

**Test.** `nodes_that_share_a_disk_unseen_refuse_data_as_soon_as_those_that_see_each_other` in `crates/cli/tests/operate/full_disks.rs` now gives each node a boot id. `subvolumes_and_datasets_share_their_space_and_other_disks_and_quotas_do_not` is in `crates/harbor/src/os/mounts.rs`. On real processes they now take 57 and 54 MiB (one run each). ZFS was not run.

**Cost.** Datasets of one pool count as sharing even if each has a quota, and so refuse data early. Before Linux 5.13, as we recall its history, the kernel has no such id, so the boot id is still used there. [1976](1976-upgrade-in-containers-counts-the-same-space.md) is about when the names are heard, and stays open.
