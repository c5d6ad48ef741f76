# 1228. The memory limit's ceiling can be passed

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 278](278-restore-cannot-go-on-with-a-home-down.md) left.

**How it shows.** The manual says to size machines for the ceiling, a quarter or 32 MiB above the limit. Writes that are under way together pass even that. After a home is lost, the others may hold still more. Tokens that have had their time count until they are swept.

**Cause.** Writers learn that a home is full only after the commit that filled it. The homes that are left share a lost one's data, whatever room they have.

**Proposed fix.** Hand out room to hubs before they commit.

**Tried.** Nothing was built. A member checks its own record, by the last level that it heard (`member/records.rs`), and no message carries a number of bytes. Fixed shares will not do: one transaction may write 20 MiB, and the reserves together may be only 32. So room must be asked for and given back, across changes of view. It would not cover the data of a lost home.

**Test.** `writes_that_are_under_way_together_stop_at_the_ceiling_of_memory` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail. Five writes at once left 48 MiB under a ceiling of 33.
