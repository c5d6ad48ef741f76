# 357. `add` cannot admit an embedded joiner that has no HTTP port

**Status:** fixed

**Found by.** A second reader of the rules of growth, who followed the manual's steps for an embedded node.

**How it showed.** In a local cluster, `harbor cluster add` started a second process on the joiner's directory, and failed when that stopped. On real hosts, by reading, it would have waited for ten minutes and failed.

**Cause.** The command gave the order only once each joiner had answered over HTTP, and the launcher took every local joiner for its own.

**Fix.** A joiner with no port is not polled: the members say when it has joined. The launcher starts neither such a joiner, nor one that answers already.

**Test.** `an_embedded_joiner_is_added_with_or_without_an_http_port` in `crates/cli/tests/operate/founding.rs`.

**Cost.** None.
