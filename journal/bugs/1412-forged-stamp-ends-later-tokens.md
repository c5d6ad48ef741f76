# 1412. A forged stamp makes other clients' later tokens apply twice

**Status:** fixed

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** A guest stored a receipt with a member's clock and the latest possible time, and left. One retention later, 58 `ONCE` increments counted twice.

**Cause.** The sweeper believed any stamp, and called all earlier ones of that clock due.

**Fix.** That of [830](830-guest-paused-in-connect-loses-tokens.md): [no stamp ages a receipt](../ageing.md).

**Test.** `nothing_goes_within_its_term_whatever_the_clocks_do`.
