# 884. A restore from a pipe shuts all clients out

**Status:** open

**Found by.** A tester of the guards against bad input.

**How it shows.** A sound backup is piped to `harbor restore --overwrite /dev/stdin`. The restore begins, and then fails with "it is not a backup". Every client is refused until `--abort`, or a restore from a file.

**Cause.** The check reads the pipe to its end. The path is opened again only after the cluster has been closed to clients.

**Proposed fix.** Refuse what cannot be read twice, before the first step.

**Test.** None yet.
