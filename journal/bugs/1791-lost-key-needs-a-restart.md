# 1791. A lost operator's key cannot be replaced in time to save the nodes' tables

**Status:** fixed

**Found by.** A tester of the fix of [1208](1208-removed-node-keeps-its-rights.md), by reading the runbook, and then on real processes. It was never released.

**How it showed.** When half the disks are gone, the running nodes may have the only copy, and must not be restarted before `save-tables`. That needs the key. But a node obeyed a new key only after a restart, and no guide said to keep a copy of the old one.
The changelog also had the first key put into the file before an upgrade's first start. The old program refuses that file, so the documented way back did not work.

**Cause.** A node read `operator` once.

**Fix.** A node that follows its file's users ([1650](1650-changed-password-needs-a-restart.md)) takes a new `operator` from it too. A file that names none takes none away. The first key now comes after the upgrade.

**Test.** `a_lost_key_is_replaced_with_no_restart` in `crates/cli/tests/operate/open_bugs/security.rs`.

**Cost.** An old copy of the file that is put on a host brings its key back at once, and not at the next start. A node without users, or whose program supplied them, still needs a restart. `harbor init` makes none such.
