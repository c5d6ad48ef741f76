# 892. A command of another format changes the cluster file, and others give a wrong cause

**Status:** open

**Found by.** A tester of the operator's tools.

**How it shows.** Against nodes of an older format, `cluster add` and `replace` list a joiner in the file, start it, and wait. `backup`, `restore`, `why`, `slow` and `guests` say that no node serves or answers, and not why.

**Cause.** `list_joiners` edits the file though no node has answered. `Client::serving_node` drops each node's error.

**Proposed fix.** Demand an answer before the edit, and pass the error on.

**Test.** None yet.
