# 871. A guest keeps the role that it connected with

**Status:** open

**Found by.** A tester of guests.

**How it shows.** A rolling restart makes a user read-only. Its guest's write never gets `ReadOnly`: it hangs or ends as `Unknown`, and the guest redials without pause. Nothing is written. A user that was promoted still gets `ReadOnly`.

**Cause,** by reading. `connect_with` in `api/connect.rs` takes the rights, and the settings, from the first welcome alone.

**Proposed fix,** not tried. Take them from each welcome.

**Test.** `a_guest_has_the_role_that_its_user_has_now` in `crates/harbor/tests/library/open_bugs/guests.rs`. It promotes the user, since the other way would use up the machine's ports.
