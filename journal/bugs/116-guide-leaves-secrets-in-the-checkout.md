# 116. The guide to deploying leaves a cluster's secrets where `git add` finds them

**Status:** fixed

**Found by.** A developer who followed up [a suspicion](../suspicions.md) of the first readers.

**How it showed.** Its `harbor init --dir quay` is run in the checkout. By reading, `git add -A` would take the keys and passwords, and the image's build would copy them. The same goes for its backup.

**Cause.** Neither `.gitignore` nor `.dockerignore` had them.

**Fix.** Both have.

**Test.** `what_the_guide_to_deploying_makes_is_ignored_by_git_and_docker` in `crates/tidy/tests/documents.rs`. It fails without those lines.

**Review.** Run: the test does fail without those lines. A backup that is killed leaves a draft, `quay.backup.partial.*`, which was not ignored. Now it is, and the test asks for that.

**Cost.** None.
