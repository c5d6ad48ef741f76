# 1410. One forged byte in a list of receipts fails new tokens for good

**Status:** fixed

**Found by.** A tester of clients, on real processes at 181be7a7.

**How it shows.** A guest that spoke the protocol by hand stored one byte as a list of receipts. Every later token of that list got an error, and `mend` found nothing.

**Cause.** The hub and `mend` looked only at the bucket.

**Fix.** A list that cannot be read is a bad object. The hub refuses it, backups leave it out, the sweeper reports it, and `mend` deletes it.

**Test.** It is among the bad objects of every test in `crates/harbor/src/api/bad_objects/tests.rs`.
