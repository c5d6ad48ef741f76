# 892. A command of another format changes the cluster file, and others give a wrong cause

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** Against nodes of an older format, `cluster add` and `replace` list a joiner in the file, start it, and wait. `backup`, `restore`, `why`, `slow` and `guests` say that no node serves or answers, and not why.

**Cause.** `list_joiners` edits the file though no node has answered. `Client::serving_node` drops each node's error.

**Proposed fix.** Demand an answer before the edit, and pass the error on.

**Test.** `a_command_names_the_format_of_a_node_that_it_cannot_talk_to` in `crates/cli/tests/operate/open_bugs/ports.rs` is expected to fail. It shows the wrong cause. The edit of the file has none.
