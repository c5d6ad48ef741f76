# 1740. Full disks refuse the end of a restore, and a flush

**Status:** fixed

**Found by.** A tester of the fix of [1304](1304-no-room-is-kept-on-the-disks.md), on real processes.

**How it shows.** A backup of 76 MiB is restored onto disks of 60. The restore is refused halfway, and so is `harbor restore --abort`. Clients stay shut out, so nobody can delete a key. On disks that full, `FLUSHALL` gets `-OOM` too.

**Cause.** Full disks refused every record that does not shrink the data. That took in the library's own steps, such as a change of the restore's marker.

**Fix.** Those steps pass, as they pass the memory limit. Only a restore's beginning and its data are still refused (`Transaction::bringing_data`).

**Test.** `a_restore_that_full_disks_refuse_can_be_given_up` and `a_cluster_whose_disks_are_full_can_be_flushed` in `crates/cli/tests/operate/full_disks.rs`.
