# 856. `init` gives a new cluster the old one's private keys

**Status:** fixed

**Found by.** A tester of the guards, at 370d2925.

**How it showed.** After a leak, an operator deleted the two files that `init` objected to, and ran it again. The new cluster had the leaked keys.

**Cause.** `tls::generate` keeps the files that exist, as adding a node needs.

**Fix.** `init` refuses a `tls/` that is not empty, before it writes any file.

**Elsewhere.** The secret and the passwords were never reused.

**Test.** `bug_856_a_new_cluster_never_gets_the_keys_of_an_old_one`.

**Cost.** None.
