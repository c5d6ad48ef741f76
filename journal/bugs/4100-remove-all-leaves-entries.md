# 4100. `remove_all` leaves removed rows in the indexes

**Status:** fixed

**Found by.** A tester of bodies over large collections, by random bodies against a model.

**How it showed.** With no fault, two producers inserted into a table, and a worker listed and removed its rows. Within seven rounds an index named rows that were gone. Queries failed or gave wrong rows, and the empty table refused a row as a duplicate.

**Cause.** A large change groups its entries by leaf beforehand, and then found each group's leaf by its first key alone. When all other leaves had gone, the last was lifted to the top. If its split had been put off, it was split just then, and only its first piece got the change.

**Fix.** Each group is divided again by the leaves that are there when its turn comes, with the function that divided it at first. No cost.

**Test.** `bug_4100_remove_all_takes_every_entry_from_a_leaf_whose_split_was_put_off` in `crates/harbor/tests/library/tables.rs`.
