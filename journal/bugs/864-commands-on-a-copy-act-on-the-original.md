# 864. Commands on a copy of a local cluster's folder act on the original

**Status:** fixed

**Found by.** A tester of the manual.

**How it shows.** While the original runs, `cluster up` on the copy reports success and prints the original's address. If the copy has the pid files, `cluster down` on it stops the original.

**Cause.** `LocalCluster::process` believes a pid file, and `wait_until_serving` whoever answers at the address. Neither asks which folder that process uses.

**Fix.** A pid file names the inode of its folder, and counts nowhere else. `cluster up` takes an answer only from the process that it started, or while another holds this folder's lock.
Commands that go by the cluster file alone, such as `status`, still reach whoever has its addresses. That is what an operator's copy of the file is for.

**Test.** `a_copied_folder_does_not_take_the_originals_nodes_for_its_own` and `a_copy_of_the_pid_files_stops_no_node`.
