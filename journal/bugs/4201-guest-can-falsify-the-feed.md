# 4201. A guest that may write is trusted with more than its keys

**Status:** open

**Found by.** A reader of the project's records, who saw that the known issues lacked it.

**How it shows.** By reading. A changed program with a password that may write can tell the feed anything or nothing of its changes. It can spoil tokens' results and the parts of collections, delete scripts, and run any procedure with any arguments. [The manual](../../docs/guests.md#what-remains) lists these.

**Cause.** A guest runs its own bodies, and makes its own records and notes. A hub sees objects and not keys, and checks only their sizes and that the guest holds them (`hub/guests/filter.rs`).

**Proposed fix,** not tried. Have the hub make a guest's notes itself, from the values that it finds and is sent, and refuse writes to the library's hidden keys but for the guest's own receipts. The core would then have to read keys.

**Test.** None. It needs a guest that forges records with real keys in them. The simulator's hostile guests have objects with no keys, and the library cannot send such a record.
