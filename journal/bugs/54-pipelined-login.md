# 54. Strangers lock out a client that pipelines its login

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** While strangers held their 4 MiB, a client that sent 8 KB in one write with its `AUTH` was cut off.

**Cause.** All that had been read was charged to the strangers' pool, though most of it followed the login.

**Fix.** What has been read ahead is not charged. Under TLS that is up to a whole record, which cannot be opened before its end.

**Test.** `strangers_do_not_lock_out_a_client_that_pipelines_its_login` in `crates/cli/tests/operate/strangers.rs`. Without the fix the client is cut off. The reproduction, with `harbor found` added to its set-up, no longer shows. The case with TLS has no test.

**Review.** Read: what is read ahead is at most one read's worth, and is charged once it is parsed. Nothing was found.
Later run, beside strangers who held their whole pool: `AUTH`, `HELLO`, an inline login and a wrong password first, each with up to 900 KB behind it. All got in. TLS was not tried.

**Cost.** A stranger that has finished a TLS handshake may hold 21 KiB more, outside the pool.
