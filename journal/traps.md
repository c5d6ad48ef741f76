# Traps

Each of these broke a draft of the design. Each has tests named `trap_N_...`: run them with `cargo test trap_`.

| N | The trap | What keeps us out of it |
|---|---|---|
| 1 | A home returns with blocks beyond an earlier recovery point | A recovery point names which epochs of which views count, and commits only while its view is the newest |
| 2 | A rewound node has forgotten its seal; or a root restarts, with no arrows, before anyone notices | Roles, votes and acknowledgements belong to an incarnation, which is admitted to no older view |
| 3 | Power fails everywhere, and one of a write's two holders returns empty | A cold start waits until one holder must be both present and sound |
| 4 | The cluster grows from 3 to 5, and three nodes that never saw the last write form a quorum | The tail is made durable under the new membership before the switch. So is everything else, unless it outlasts the new minority as it is coded |
| 5 | A record in the last epoch before a failure reaches only one of its two shards | A recovery point ends at an epoch, and an epoch counts on all shards or on none |
| 6 | Record 5 is refused and 6 accepted, or an answer is lost; then the view changes, or the member restarts | The hub logs each member's outcome, with its exceptions and its incarnation, in the same epoch |
| 7 | A member hands off one object, then runs another transaction on what the same record wrote | A member caches nothing until the record is accepted, and a grant is voided with the grant that fed it |
| 8 | A parked request's objects leave the subtree | Coverage is checked again at admission. It climbs, and keeps its age |
| 9 | A turn is skipped, and the next writer waits for ever for its copies | A dropped turn still gathers its objects |
| 10 | Plain members die, and an epoch can no longer reach its write quorum | A new view takes a smaller k, and codes the tail again |
| 11 | The priority token's holder is fenced | Its hub releases its reservations, by way of the root |
| 12 | One member's slow bodies cost its fast ones their turns | A late turn is revoked alone. Only silence is fenced |
| 13 | An error reply reveals state | It is a read-only transaction, and waits like one |
| 14 | A recall overtakes a record that used the object | An object goes back only when no body has it, on the same ordered link |
| 15 | The log is trimmed, or a checkpoint written, past a write that is on its way | A checkpoint's entry belongs to the epoch after its table's, wherever it is stored, and never replaces a value |
| 16 | A node is home again after a view in which it was not | A table says which log it follows, and how far |
| 17 | A revoked turn's record comes late, and what it read is still current | A record names its grant, and a void grant is never accepted |
| 18 | An epoch is acknowledged, and its home dies before the standby has it | The new home fetches what it lacks from fragments |
| 19 | A node acknowledges an epoch, is wiped, and is readmitted | It counts as lost until it holds that epoch again, or the epoch is trimmed |
| 20 | Two of three restart in turn, the second before the first has caught up | When all members report, that is enough |
| 21 | A frozen process returns after a stand-in has run under its id | The Raft log numbers each id's generations. An earlier one is not heard, enters no view, and stops |
| 22 | An object is deleted between the epoch that a checkpoint's entry belongs to and the one that holds it, and the deletion is trimmed | A rebuild ignores entries that belong before its first epoch |
| 23 | A complete table replays the entry of an object that it has deleted | Only a table that is being rebuilt takes values from checkpoints |
| 24 | An object counts as logged again, by an epoch that is then dropped | It counts only when that epoch is applied |
| 25 | A rebuild goes on in a later view, and meets the entry of an object that it deleted in the last | The deletions stay with the table |
| 26 | An epoch is durable before its home has it, and the home hands out an old value | Homes go by what they have applied, not by the watermark |
| 27 | The same, and the home dies | The next home decodes the epoch from the log |
| 28 | The number of hubs is not that of shards, and changes | A block's place in its epoch means nothing |
| 29 | An old outcome's entry ties with a new outcome, and a transaction runs twice | Entries are not writes, and have no version |
| 30 | Two hubs write one object in one epoch | Blocks have versions, and decoders merge as homes do |
| 31 | An object waits for the epoch's packet, and the epoch for the object's transaction | It leaves by itself a quarter of an epoch later |
| 32 | A hot object arrives ahead of the news that its writer's earlier epochs are closed | A link is one queue. An urgent message takes all before it along |
| 33 | A scan reads a home that lags the watermark | The home answers once it has applied the scan's epoch |
| 34 | A spare falls behind in a rebuild, and is then needed | It skips what every home has already |
| 35 | A member trims on an epoch that the next recovery, which it misses, logs again | That epoch keeps its checkpoints' entries |
| 36 | Commits go on past one slow link, and its queue grows without bound | A hub logs at most four epochs ahead of its merging |
| 37 | A home applies several epochs at once, and answers a snapshot from too late a state | It stops at each epoch that it is asked about |
| 38 | A reader gets one object from its hub's table, and another from a home | Those are different moments, so it gets all from the one or all from the other |
| 39 | A snapshot's value is kept, and no arrow ever recalls it | It enters no table and no cache. A hub keeps large values only as facts about a past epoch |
| 40 | A restarted member numbers its requests afresh, and gets its former self's snapshot | An answer is good only in the session that asked |
| 41 | A reader writes after all, as a `GET` does to an expired key | It takes a turn, and starts over if what it read has changed. Keys that have expired already are fetched for writing before the body is called |
| 42 | A body confirms what it read from a snapshot | The same |
| 43 | A `WATCH` turn declares only reads, and so holds nothing | It asks for locks |
| 44 | A `GET` is older than the mark of the `WATCH` before it | A turn reveals only what is durable, and every snapshot has that |
| 45 | A cut-off hub has a reader's objects at hand | It answers only once the cluster has vouched for its view |
| 46 | A reader's epoch is dropped, and its number is used again | Snapshots end with their view |
| 47 | A burst of readers asks for gigabytes | Objects in a snapshot, bytes in a home's answer and bytes out with a member are all bounded |
| 48 | A large object that never changes is sent to every hub in every epoch | The hub says as of when it knows the value |
| 49 | Reads are confirmed by an epoch that no disk has, and recovery stops at that hole | A roll call is no epoch, and has no number in the log |
| 50 | A hub with no writes acknowledges a read of what another hub has just written | A hub that has writes answers no roll call |
| 51 | All hubs answer a roll call, though the members have gone on to a new view | Each hub counts its cell, to the same quorum as a write's |
| 52 | A roll call is over before the last epoch is durable | It acknowledges nothing until then |
| 53 | Failed cold starts leave one member with a high group number, and the rest start without it | Members record a group's number before the group exists |
| 54 | The fate of a member's records is in a shard that takes long to rebuild | It waits, and its hub tells it that the rebuild goes on |
| 55 | A view ends while updates wait beside a half-built table | They are dropped, and the rebuild takes those epochs from the log |
| 56 | The change comes after a body has asked to wait, and before its hub knows | A transaction is suspended only in a turn, in which what it read still holds |
| 57 | What a waiter read is cached, and is written with no turn | The hub watches its own copy, which every accepted record goes through |
| 58 | A hub loses its copy to a writer that changes nothing; or two hubs take a queue from each other for ever | It fetches the object again, and only for reading |
| 59 | The one waiter that is woken dies, is cancelled, or wants something else | The hub wakes more until nobody is left who saw another value, and does not wait long for any |
| 60 | A member whose transactions all wait is fenced, and the news is lost | The member pings its hub while it has waiters, and tests its session if the hub does not say that it is attached |
| 61 | The hub or the home dies, and the waiters with it | A member that loses its session runs them all again |
| 62 | A waiter has seen a write that never becomes durable | The same: that ends the view |
| 63 | Waiters fill every place; or they wait for ever on a node that is cut off | They have no place. They run the lease down, but only while the leader or their hub is not heard |
| 70 | A keeper fills a store after its members have left its view, or died | It looks for a seal after each mark, and a member seals before it reads. The seal is a file in the store |
| 71 | A hub counts a write, and dies before it tells the member | The member reads the store's marks before it reports |
| 74 | A frozen keeper's write lands much later | Each tenure has files of its own, and adopts another's only if no process has that open for writing |
| 75 | A restarted member reads a mark that is only in the page cache | The pack was synced before the mark, and the member counts it only once its own bookmark has it |
| 77 | All hubs are cut off, and go on writing for everybody | An epoch's quorum in stores has a majority that has been heard since |
