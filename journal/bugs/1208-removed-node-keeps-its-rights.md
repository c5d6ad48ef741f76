# 1208. A removed node's file and key still operate the cluster

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The runbook](../../docs/runbook.md) warns of it.

**How it shows.** Whoever has the cluster file of a removed machine can still take a backup or give any command.

**Cause.** Operators sign with the secret that every node holds, and it never changes. Certificates cannot be revoked.

**Proposed fix.** Sign commands with a key of which nodes hold only the public half. Refuse links from removed ids.

**Test.** `the_file_of_a_removed_node_takes_no_backup` in `crates/cli/tests/operate/open_bugs/security.rs` is expected to fail.
