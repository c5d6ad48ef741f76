# 295. With half the nodes stopped, `status` says that empty disks will do

**Status:** fixed

**Found by.** A trial of 7147bca1 as a user: three servers and four workers, of which the workers were stopped cleanly.

**How it showed.** `status` said to start each node "on an empty disk if need be", or to remove it. `remove` then said nothing for minutes. With the four disks emptied, an outage that the old disks would have ended could only end in a loss of data.

**Cause.** The advice went by one node's state, and holds only for a minority. `remove` checked that most of those who stay are up, and not that most members are. Its spinner shows only on a terminal.

**Fix.** [One function](../advice.md) may advise giving up a disk, and it counts them all. Seven other pieces of advice had the same fault. `remove` refuses at once without a majority, and a command that waits says why after 10 s.

**Test.** `a_disk_is_given_up_only_if_the_others_hold_every_write` in `crates/harbor/src/http/monitor/tests.rs`, and both tests of `crates/cli/tests/operate/advice.rs`.

**Cost.** In an outage, a node that has lost its disk is advised to be written off first, where starting it empty would have done.
