# 1572. `clients = false` takes passwords in the clear without `insecure`

**Status:** fixed

**Found by.** A reader of the fix of [1211](1211-passwords-in-the-clear.md).

**How it shows.** With `clients = false` under `[tls]`, passwords travel in the clear though the file does not say `insecure`.

**Cause.** `Config::check_port` asks only whether there is a `[tls]` section.

**Fix.** It asks whether that port uses TLS. The changelog has the step.

**Test.** `a_port_that_is_excepted_from_tls_takes_no_passwords_beyond_loopback` in `crates/harbor/tests/library/config.rs`.
