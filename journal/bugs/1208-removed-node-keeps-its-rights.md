# 1208. A removed node's file and key still operate the cluster

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925.

**How it showed.** Whoever has the cluster file of a removed machine can still take a backup or give any command.

**Cause.** Operators sign with the secret that every node holds, and it never changes. Certificates cannot be revoked.

**Fix.** Commands are also signed with `operator.key`, of which nodes hold only the public half (`config/operator.rs`). `harbor init`, `cluster up` and a first `node` make one.
[Bug 1650](1650-changed-password-needs-a-restart.md) has the passwords, and [1651](1651-removed-node-can-still-look.md) what is left.

**Options,** weighed by reasoning. To sign with `ca.key` would need no step at an upgrade. But clusters without TLS, or with an authority of their own, have none, and every job that takes backups would hold the key that makes nodes.

**Test.** `the_file_of_a_removed_node_takes_no_backup` in `crates/cli/tests/operate/open_bugs/security.rs`, and `a_node_that_knows_the_operators_key_obeys_no_other` in `http/access.rs`.

**Cost.** Whoever gives commands or takes backups needs one more file. An older cluster must be given a key by hand.
