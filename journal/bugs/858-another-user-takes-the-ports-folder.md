# 858. Another local user can take the folder of claimed ports

**Status:** open

**Found by.** A tester of the guards against bad input.

**How it shows.** If another user has made `/tmp/harbor-ports-UID` first, `cluster up` fails with a bare "Permission denied". If that name is a link, Harbor removes files behind it that are named like a port.

**Cause.** `lock` in `crates/admin/src/cluster/ports.rs` asks neither whose folder it is, nor whether it is one.

**Proposed fix.** Make the folder private, follow no link, check its owner, and use a place that others cannot take.

**Test.** `a_link_in_the_folders_place_costs_no_file_behind_it` in `crates/admin/src/cluster/ports.rs` is expected to fail. It shows the link, and not the other user.
