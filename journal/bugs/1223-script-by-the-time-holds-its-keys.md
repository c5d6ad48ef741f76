# 1223. A script that names its keys by the time can hold them for long, and then be refused

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 164](164-script-that-names-keys-by-the-time.md) and [bug 210](210-script-that-works-by-the-time-never-ends.md) left.

**How it shows.** A script needs a key for each tick since its last run, and a trip takes longer than a tick. It was refused after 23 s, and may keep its keys or the priority token meanwhile. Contended scripts of that kind took up to 63 s in the simulator.

**Cause.** A script's time must not be behind when it commits, and each later time names keys that it does not have yet.

**Proposed fix.** None is known for the refusal. Keeping the turn while it sleeps might spare others the token.
An old time could stand if nobody wrote from then until the commit. But this script has a trip for each tick that it has missed, so all writers would be held up for longer than it was late. That was reasoned, and not built.

**Test.** `a_script_whose_keys_no_dry_run_finds_commits_though_a_trip_outlasts_a_tick` in `crates/sim/src/random/redis/expiry.rs` is expected to fail.
