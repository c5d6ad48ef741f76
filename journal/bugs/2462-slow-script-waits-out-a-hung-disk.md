# 2462. A slow script on a sound node may wait until another's disk no longer hangs

**Status:** open

**Found by.** [The last check](../promise-checks.md#the-last-check-of-the-round), at 239dd9ef and bcdfe1df, on a busy machine. We do not know whether it is new.

**How it shows.** Of five nodes, one's disk hangs and another is killed, for 14 s. The rest commit again within 3 s. A script that had been sent to one of those just then took 13.4 s, and in another run 15.2, where the audit allows 12.
Both committed, at about the fault's end. Such a script computes for 150 to 260 ms, and has an undeclared key. Others of its kind, sent later, took about a second. It happened in two of ten such faults.

**Cause.** Not found. The first had three retries, and spent 11.3 s asking for its objects, which nobody else wrote meanwhile. The second left no line in the slow log.

**Test.** None. The second run was `harbor-audit local --nodes 5 --seed 730106`, with eight episodes of `hung-disks`, and the program and the clients that `scripts/audit.sh` gives `--hard`.
