# 1703. Marks that are cut short or missing pass for never written

**Status:** fixed

**Found by.** A tester of the core, on real processes.

**How it shows.** On one or two nodes, the newest segment loses its end, and `marks` its length or its name. The cluster serves without acknowledged writes.

**Cause.** Only the file's length told ruined marks from a torn first write.

**Fix.** A node writes `marks` whole before it writes or lends for its first record of format 30. So a start that finds such a record, and no intact slot, knows that the marks were lost (`log/store/marks.rs`).

**Options.** A flag in each record's label is not needed: a serial number already shows the format.

| Elsewhere | Verdict |
|---|---|
| A stop removes old notes once [an empty node has marked something](1705-stale-note-refuses-a-rollback.md) | The first, blank write does not count |
| Every record is gone too | The disk counts as emptied |

**Test.** `a_lone_node_does_not_serve_without_its_last_write_though_its_marks_are_gone` in `crates/cli/tests/operate/older_copies.rs`. `a_damaged_last_write_is_missed_though_all_marks_are_deleted_too` and `a_power_cut_in_the_first_start_is_not_taken_for_lost_marks` in `crates/sim/tests/log/damage.rs`.

**Cost.** One more sync before a disk's first record. Where all nodes have lost `marks`, the cluster refuses though its log may be whole, as it did for ruined ones. A salvage then gets the data out.
