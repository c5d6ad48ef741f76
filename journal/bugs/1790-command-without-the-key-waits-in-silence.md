# 1790. A command that lacks the operator's key waits in silence, or takes live nodes for dead

**Status:** fixed

**Found by.** A tester of the fix of [1208](1208-removed-node-keeps-its-rights.md), on real processes. It was never released.

**How it showed.** With `operator.key` missing, or not the one that the nodes knew, `cluster remove` and `add` said only "Still waiting. Healthy", and would have for ten minutes. `add` had by then written its node into the file.
`write-off` and `restore` gave no reason while they waited. `save-tables` said "No answer from nodes 0 to 2", and that "only the disks are left", after which the runbook has the nodes stopped.
And the guide to deployment gave a backup job only `cluster.toml` and `ca.pem`, with which it took none.

**Cause.** Each took any failure of a request for a node that is away.

**Fix.** The client names this failure, `NoAuthority` (`http/client.rs`), and each command ends with it at once. `add` and `replace` try their key before they change the file. The guide names the key.

**Test.** `a_command_that_lacks_the_operators_key_says_so` in `crates/cli/tests/operate/open_bugs/security.rs`.

**Cost.** While the nodes differ about the key, a command fails at the first that refuses it, where it tried others. It can be run again.
