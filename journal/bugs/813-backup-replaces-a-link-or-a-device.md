# 813. `backup` to a pipe, a device or a link says "Saved", and replaces that name

**Status:** fixed

**Found by.** Two testers at 370d2925, one of bad input and one who followed leads.

**How it showed.** A named pipe or a device became a plain file. A link did too, and the file behind it stayed old.

**Cause.** A draft is renamed over its target, and a rename replaces the name, whatever that is.

**Fix.** `Draft::create` follows links, even to a file that does not exist yet, and refuses whatever is no plain file. A stream could not be read back, or started over after a change of view, so "Saved" would mean less for it.

**Elsewhere.** `salvage` and `save-tables` refuse any name that exists, links included.

**Test.** `a_backup_to_a_link_is_saved_where_that_leads` and `a_backup_replaces_only_a_plain_file` in `crates/harbor/tests/library/backups.rs`. Both failed before.

**Cost.** A job that saves to a link now replaces the file behind it, and must be able to write to that file's folder.
