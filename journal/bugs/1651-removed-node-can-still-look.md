# 1651. A removed node's files can still look at the cluster, and link to its nodes

**Status:** open

**Found by.** The author of the fix of [1208](1208-removed-node-keeps-its-rights.md), by reading. It is what that left.

**How it shows.** With a removed machine's cluster file, `status`, `why` and `top` still work, and show the names of busy keys.
By reading: its certificate still opens a link, over which a changed program could send what members send. Clients still trust it too.
And a cluster from an earlier release, or from `Config::new`, obeys the secret alone until it is [given an operator's key](../../docs/runbook.md#the-operators-key).

**Cause.** The token for looking comes from the secret, because nodes look at each other. A greeting does not ask whether its id was removed, since that node must hear of its dismissal.

**Proposed fix,** not tried for lack of time. Have nodes look with their certificates, and operators with their key. Answer a removed id with its dismissal alone.

**Weighed again, and left.** `status` runs on the hosts, which have no operator's key, and a cluster without TLS has no certificates. So looking needs a new credential for each node, with a step at the upgrade.
Packets of a removed id could be dropped in `Node::open`, but they may be relayed, and the dismissal answers them. Neither was built.

**Test.** `the_file_of_a_removed_node_shows_nothing` in `crates/cli/tests/operate/open_bugs/security.rs` is expected to fail. It shows only the looking.
