# 4026. `status` is late for a store that is overwritten in place, and for a removal

**Status:** open

**Found by.** The developer of the fixes of [3010](3010-running-members-miss-a-store-that-is-put-back.md) and [4021](4021-stopping-node-counts-as-up.md), by reading.

**How it shows.** An old copy is written into a busy store's own files. Its members may stay `up` until the scrub, or until their next start if the copy is under 112 epochs old and the hub fails just then. Apart from that, a `remove` takes effect just before the command says so.

**Cause.** A keeper notices that its files were replaced or shortened, but not that their contents changed. Until the scrub that is damage like any other.

**Tried.** [The design](../belief.md) has the options.

**Test.** None yet.
