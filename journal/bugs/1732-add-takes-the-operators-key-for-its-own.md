# 1732. `cluster add` takes the operator's `ca.key` for its own, and may overwrite it

**Status:** fixed

**Found by.** A tester of the fix of [893](893-own-certificates-forbid-add.md).

**How it showed.** The operator's own authority had its key in `ca.key`, beside its certificate. `add` passed over the id that had a certificate, signed one that no node accepts for the next id, and waited for that node in vain.
If the authority's certificate had another name than `ca.pem`, `add` also made a new authority, and so destroyed the key.

**Cause.** Any file named `ca.key` passed for the one that `harbor init` makes.

**Fix.** `add` and `replace` sign only if the cluster's authority is a `ca.pem` with the name that `init` gives it. Otherwise they ask for a certificate.

**Test.** `the_key_of_the_operators_own_authority_signs_nothing` and `an_add_never_replaces_the_authoritys_key` in `crates/cli/tests/operate/open_bugs/members.rs`.
