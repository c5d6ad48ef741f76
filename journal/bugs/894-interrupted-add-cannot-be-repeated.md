# 894. An `add` that is interrupted between its steps cannot be repeated as it was given

**Status:** open

**Found by.** A tester of changes of membership.

**How it shows.** `cluster add --hosts A,B` is interrupted once A has joined. Given again, it says that two nodes would listen on A. A bare `cluster add` does finish the job.

**Cause.** An earlier attempt is known only by the mark `joiner` in the cluster file, which `admit_together` removes after each step.

**Proposed fix.** Remove the marks after the last step, and pass over a host that is a member already.

**Test.** `an_add_of_two_hosts_can_be_repeated_once_the_first_has_joined` in `crates/cli/tests/operate/open_bugs/members.rs` is expected to fail.
