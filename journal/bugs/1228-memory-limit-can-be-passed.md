# 1228. The memory limit can be passed

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 278](278-restore-cannot-go-on-with-a-home-down.md) left.

**How it shows.** A burst takes the data beyond the limit by up to a quarter, or 32 MiB. After a home is lost, the others may hold still more. Tokens that have had their time count until they are swept.

**Cause.** Writers learn that a home is full only after the commit that filled it. The homes that are left share a lost one's data, whatever room they have.

**Proposed fix.** Hand out room to hubs before they commit.

**Test.** None yet.
