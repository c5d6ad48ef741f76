# 874. A guest never tries a member that its URL lacks

**Status:** fixed

**Found by.** A tester of guests.

**How it shows.** The URL has one member's own address, and that member dies. Each transaction then gets `Unavailable`, while the other two serve.

**Cause,** by reading. When any member will do, `Dialer::dial` goes round the URL's addresses only.

**Fix.** A welcome names up to 32 members. Once each address of the URL has failed, every other try goes to one of those. A guest behind a load balancer or NAT keeps to its URL, as before.

**Test.** `a_guest_finds_a_member_that_its_url_lacks`.
