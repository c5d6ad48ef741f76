# 857. A change of members can make the cluster file readable by all

**Status:** fixed

**Found by.** A tester of the guards, at 370d2925.

**How it showed.** An operator kept a `cluster.toml.new` of mode 644. `cluster remove` destroyed it, and left the secret in a file of that mode.

**Cause.** That was the name of Harbor's draft, and opening a file that exists keeps its mode and follows its link.

**Fix.** A draft has a random name, and is created only if nothing has that name. It is removed if the write fails.

**Elsewhere.** Keys, `identity.toml` and `harbor.toml` are written by the same function.

**Test.** `bug_857_the_cluster_file_stays_private_whatever_lies_beside_it`.

**Cost.** A draft that a crash leaves is no longer overwritten by the next. It is private, and does no harm.
