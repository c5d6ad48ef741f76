# 3004. `HARBOR_URL` beats a typed `--dir`

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** With `HARBOR_URL` still set from an export, `import --dir other --overwrite` overwrote the first cluster.

**Cause.** Any URL came before any directory, wherever each was from.

**Fix.** A flag comes before a variable. A cluster with users needs both a directory and a URL at times, and then the URL must lead to the cluster whose id the directory has. So `--url` and `--dir` of two clusters are refused, and so are the two variables.

**Test.** `bug_3004_the_environment_does_not_lead_a_command_away_from_the_cluster_that_it_names` in `crates/cli/tests/operate/data/files.rs`.
