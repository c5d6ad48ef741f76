# 4215. A paused node may begin a restore whose command has been interrupted

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it. It is what the fix of [127](127-late-step-of-a-restore.md) left.

**How it shows.** A node is paused just as `harbor restore` sends it the first step. The command is interrupted, and no other is given. When the node wakes it begins that restore, and the cluster refuses every client until `harbor restore --abort`. No key is written.

**Cause.** A late order is refused only if another has been given since. This one is still the latest.

**Proposed fix,** not tried. Have the command confirm its first step, and let the root remove a marker that nobody has confirmed in time, as it does a flush's.

**Test.** None. The node gets the same order, in the same state, as from a command that still runs. So a test needs the confirmation that the fix would add.
