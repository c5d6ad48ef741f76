# 1214. A certificate works before its first day

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 307](307-clock-at-1970.md) left.

**How it shows.** An authority dates a certificate ahead on purpose. Nodes accept it at once.

**Cause.** So that a node whose clock is behind is not shut out, no certificate is refused as not yet valid.

**Fix.** Only a clock that is before the program's own year excuses an early certificate. Those that `harbor init` makes are valid from 1970, so they suit every clock.

**Test.** `only_a_clock_that_cannot_be_right_excuses_an_early_certificate`. Its row for a certificate one year ahead replaces a test that went by the machine's clock.

**Cost.** With the operator's own certificates, a clock that is a little behind refuses a new one until it has caught up.
