# 871. A guest keeps the role that it connected with

**Status:** fixed

**Found by.** A tester of guests.

**How it shows.** A rolling restart makes a user read-only. Its guest's write never gets `ReadOnly`: it hangs or ends as `Unknown`, and the guest redials without pause. Nothing is written. A user that was promoted still gets `ReadOnly`.

**Cause,** by reading. `connect_with` in `api/connect.rs` takes the rights, and the settings, from the first welcome alone.

**Fix.** Each welcome sets the guest's rights, and each run reads them as it begins. The settings are still those of the first welcome, as a member's are those of its start.

**Test.** `a_guest_has_the_role_that_its_user_has_now` and `a_guest_whose_user_was_made_read_only_is_told_so`.
