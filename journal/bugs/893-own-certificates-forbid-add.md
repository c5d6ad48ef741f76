# 893. With the operator's own certificates, `add` and `replace` always fail

**Status:** open

**Found by.** A tester of the guards against bad input.

**How it shows.** The joiner has its certificate, and the authority's key is kept elsewhere. The command fails for want of `ca.key`. With `--hosts`, it also passes over the id that the certificate was made for.

**Cause.** `make_files` reads the key before it knows whether anything is to be signed. `unused_ids` takes any certificate for that of a removed node.

**Proposed fix.** Read the key only if a certificate is missing, and then say whose. Ask the cluster which ids were used.

**Test.** `a_joiner_that_has_its_certificate_needs_no_key_of_the_authority` in `crates/cli/tests/operate/open_bugs/members.rs` is expected to fail.
