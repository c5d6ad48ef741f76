# 1572. `clients = false` takes passwords in the clear without `insecure`

**Status:** open

**Found by.** A reader of the fix of [1211](1211-passwords-in-the-clear.md).

**How it shows.** With `clients = false` under `[tls]`, passwords travel in the clear though the file does not say `insecure`.

**Cause.** `Config::check_port` asks only whether there is a `[tls]` section.

**Proposed fix,** not tried. Ask whether that port uses it.

**Test.** None. It was only read, and has not been seen.
