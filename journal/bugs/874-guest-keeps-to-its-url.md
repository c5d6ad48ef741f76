# 874. A guest never tries a member that its URL lacks

**Status:** open

**Found by.** A tester of guests.

**How it shows.** The URL has one member's own address, and that member dies. Each transaction then gets `Unavailable`, while the other two serve.

**Cause,** by reading. When any member will do, `Dialer::dial` goes round the URL's addresses only.

**Proposed fix,** not tried. Have the welcome name the members, and go round those too.

**Test.** `a_guest_finds_a_member_that_its_url_lacks` in `crates/harbor/tests/library/open_bugs/guests.rs`.
