# 1228. The memory limit's ceiling can be passed

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 278](278-restore-cannot-go-on-with-a-home-down.md) left.

**How it shows.** The manual says to size machines for the ceiling, a quarter or 32 MiB above the limit. Large writes that several hubs accept at the same moment pass even that. After a home is lost, the others may hold still more, unless the data is spread. Tokens that have had their time count until they are swept.

**Cause.** Each hub may accept one record of any size before it hears of the others'. The homes that are left share a lost one's data, whatever room they have.

**Mended in part.** A hub now accepts records only [on credit](../room.md#bursts). So any number of writers at one hub, and of small writes at all, stop below the ceiling. Five writes at once used to leave 48 MiB under a ceiling of 33.

[Spread data](../spreading.md) counts a node's standby tables too, so a takeover adds nothing to it, and no new standby goes where it would fill five eighths of the limit. If a home and its standby are both lost, each of the other N − 2 nodes still gains 1/(N − 2) of what it held. That passes the ceiling only on five nodes that were full.

**Proposed fix.** A record that is larger than its hub's window asks the root for room. Fixed shares will not do: one transaction may write 20 MiB, and the reserves together may be only 32. That would not cover the data of a lost home.

**Test.** `large_writes_at_several_hubs_stop_below_the_ceiling_of_memory` in `crates/sim/tests/log/credit.rs` is expected to fail.
