# 151. A second rollback keeps an expired key

**Status:** fixed

**Found by.** A tester, by reading.

**How it showed.** A body found a key expired, wrote it again, rolled back to a later savepoint, and then failed. Its caller learned that the key was gone, but the key stayed stored. By reading, a node with a slower clock would then show it again.

**Cause.** After a rollback the run deletes again the expired keys that it has met. It forgot one that was not expired at that moment, though the next rollback could bring the old value back.

**Fix.** It remembers them for the whole run (`Tx::delete_expired_again`).

**Test.** `a_body_that_fails_deletes_an_expired_key_that_it_had_written_again` in `crates/redis/tests/redis/library.rs`. Without the fix the key is still stored.

**Review.** A second reader found no way round it, by reading. Every read that calls a key expired goes through `Tx::value`, which remembers it, and only plain keys do. A key that lives again is left alone, and the list does not grow with rollbacks.

**Cost.** None.
