# 858. Another local user can take the folder of claimed ports

**Status:** fixed

**Found by.** A tester of the guards against bad input.

**How it shows.** If another user has made `/tmp/harbor-ports-UID` first, `cluster up` fails with a bare "Permission denied". If that name is a link, Harbor removes files behind it that are named like a port.

**Cause.** `lock` in `crates/admin/src/cluster/ports.rs` asks neither whose folder it is, nor whether it is one.

**Fix.** The folder is made private, and is used only if it is no link and this user owns it. Otherwise the next name is tried. The home directory was no option: services and containers often have none that they can write.

**Test.** `a_link_in_the_folders_place_costs_no_file_behind_it` and `another_users_folder_is_passed_over_even_if_it_is_locked`.
