# 1222. A rebuild waits for a member whose read hangs while its link is busy

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 460](460-rebuild-waits-for-a-damaged-member.md) left.

**How it shows.** By reading: a new home asks a member for its pieces, and that member's read hangs. If other traffic keeps its link busy, the home waits long before it asks another, and commits wait too.

**Cause.** Bytes that move on the link are taken for progress of the fetch.

**Fix.** The member knows that its read hangs, and now says so after two timeouts (`Supplier::tell_of_hang`). The hub then gives up on its fetches, whatever moves on the link. It still answers if the read ends.

**Test.** `a_rebuild_does_not_wait_long_for_a_member_whose_read_hangs_while_its_own_link_is_busy` in `crates/sim/tests/log/rebuilding.rs` took 13.5 s before, and may take 3. That member itself must send the large values.

**Cost.** One small message for each such fetch.
