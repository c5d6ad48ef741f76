# 893. With the operator's own certificates, `add` and `replace` always fail

**Status:** fixed

**Found by.** A tester of the guards against bad input.

**How it shows.** The joiner has its certificate, and the authority's key is kept elsewhere. The command fails for want of `ca.key`. With `--hosts`, it also passes over the id that the certificate was made for.

**Cause.** `make_files` reads the key before it knows whether anything is to be signed. `unused_ids` takes any certificate for that of a removed node.

**Fix.** The key is used only if a joiner has no certificate at the path that the file names. If neither is there, the error names both paths.
A certificate marks its id as used only where `ca.key` is at hand, and so may have signed it. Otherwise the cluster is asked.

**Test.** `a_joiner_that_has_its_certificate_needs_no_key_of_the_authority` and `a_joiner_gets_the_id_that_the_operator_has_made_a_certificate_for` in `crates/cli/tests/operate/open_bugs/members.rs`.
