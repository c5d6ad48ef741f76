# 802. Two first starts at once lose the cluster's secret, and with it every write

**Status:** fixed

**Found by.** A tester who followed the manual, at 370d2925.

**How it showed.** `harbor node` was started twice on a new folder. One process served, and the other was refused. At its next start the node took its own data for another cluster's, and so did a salvage.

**Cause.** Both saw no cluster file, drew a name and a secret, and saved them. The loser's save could come after the winner had read its own.

**Fix.** Whoever makes a cluster holds `cluster::lock` on the folder, from its look for the file until it has saved it. A link that leads nowhere counts as a file, and is not replaced.

**Elsewhere.**
- `cluster up` had the same race, and its loser then killed the winner's nodes. It takes the lock, and the loser fails before it starts anything.
- `harbor init` was saved only by its `passwords` file. It takes the lock too.
- Both writers shared one draft of the file. Each now has its own: bug 857.
- `Harbor::open` and `identity.toml` were already made under the data directory's lock.
- `Config::save` replaces whatever file its caller names, as it says. It draws no secret.

**Test.** `bug_802_nodes_that_first_start_at_once_make_one_cluster` and `bug_802_two_first_ups_at_once_make_one_cluster`.

**Cost.** A start waits for any command that has the folder, for two minutes at most.
