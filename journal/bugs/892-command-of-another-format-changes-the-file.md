# 892. A command of another format changes the cluster file, and others give a wrong cause

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it shows.** Against nodes of an older format, `cluster add` and `replace` list a joiner in the file, start it, and wait. `backup`, `restore`, `why`, `slow` and `guests` say that no node serves or answers, and not why.

**Cause.** `list_joiners` edits the file though no node has answered. `Client::serving_node` drops each node's error.

**Fix.** `serving_node` passes a wrong format on, and a backup does not wait that out. No id is chosen, and so no file is edited, until a member has answered.
So `add` now fails after ten seconds on a cluster that is wholly down. `status` already gave each node's error.

**Test.** `a_command_names_the_format_of_a_node_that_it_cannot_talk_to` in `crates/cli/tests/operate/open_bugs/ports.rs`.
