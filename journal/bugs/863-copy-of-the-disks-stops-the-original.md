# 863. A copy of the disks, started on other hosts, stops the original cluster

**Status:** fixed

**Found by.** A tester who followed up other systems' reports.

**How it shows.** Three disks were copied, and started one by one with a cluster file that named only new hosts. Two original nodes exited with code 3, and the copy served a key that was written after it was made. No key was lost.

**Cause.** `ensure_route` in `crates/harbor/src/net/dial.rs` prefers the stored membership's address to the file's. So each copy joins the original cluster, as the newer process of its node.

**Fix.** A node that has moved does not dial the stored address of a peer that its file has moved too. Any other stored address on which the file casts doubt is dialled with the caller's own address in the hello. It is answered only by a node whose file has the caller there. That covers a copy whose file leaves members out, and a node that is added to a copy.

**Test.** `copied_disks_whose_file_has_other_addresses_leave_the_original_alone`, and the same for a file that lacks a member.

**Cost.** Two nodes do not link if neither's file has the other's present address.
