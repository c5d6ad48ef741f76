# 894. An `add` that is interrupted between its steps cannot be repeated as it was given

**Status:** fixed

**Found by.** A tester of changes of membership.

**How it shows.** `cluster add --hosts A,B` is interrupted once A has joined. Given again, it says that two nodes would listen on A. A bare `cluster add` does finish the job.

**Cause.** An earlier attempt is known only by the mark `joiner` in the cluster file, which `admit_together` removes after each step.

**Fix.** The marks are removed after the last step, or when a step fails, whose error then says who has joined. So `--nodes 2` counts one that has joined.
A host on which a member is up is passed over, with a line that says so. One whose member is down is still refused: the operator may take it for a new machine.

**Test.** `an_add_of_two_hosts_can_be_repeated_once_the_first_has_joined` and `an_add_of_two_processes_that_is_repeated_between_its_steps_adds_two` in `crates/cli/tests/operate/open_bugs/members.rs`.
