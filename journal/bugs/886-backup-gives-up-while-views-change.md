# 886. A backup gives up while nodes are restarted gracefully

**Status:** fixed

**Found by.** A tester who followed up leads. [The journal](../backups.md) had foreseen it.

**How it shows.** A backup that takes 9 s fails if the hub is restarted again and again meanwhile, though the cluster serves throughout.

**Cause.** A snapshot ends with its view, so each handover starts the backup afresh. It has ten attempts.

**Fix.** After its first interruption a backup goes on [in instalments](../backups.md#when-the-view-changes), each from the id at which the last broke off. The feed's patches bring them to one state (`backup/archive/instalments.rs`).

**Test.** `a_backup_that_is_interrupted_again_and_again_has_the_state_of_its_last_instalment`, in that file, breaks off each download in its third frame while keys change. The file must equal a backup taken afterwards.

**Cost.** Such a backup changes the view twice, and once more in each ten minutes. Meanwhile the cluster keeps patches, and the command holds the keys that change in memory.
It starts over if the feed drops patches before it has fetched them, or if a flush or a restore comes between. A guest cannot order patches, so its backup still has ten attempts.
