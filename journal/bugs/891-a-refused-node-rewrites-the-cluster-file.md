# 891. A refused `harbor node` has already rewritten the running one's cluster file

**Status:** fixed

**Found by.** A tester who followed the manual, at 370d2925.

**How it showed.** A second `harbor node` on the same folder, with other ports, was refused. `status` and `backup` then looked for the first on those ports.

**Cause.** The flags were saved before anything had been checked or locked.

**Fix.** They are saved once the process has the data directory and has bound the ports. A first start must save earlier, before the directory takes up the secret. So it checks exposure and tries its ports first.

**Elsewhere.** An address that was refused as exposed, or could not be bound, stayed in the file and failed every later start. The same order mends that.

**Test.** `bug_891_a_node_that_is_refused_leaves_the_cluster_file_alone`.

**Cost.** None.
