# 1301. In a log of formats 26 to 29, a neighbour's record still passes every check

**Status:** fixed

**Found by.** The author of the fix of [803](803-neighbours-record-changes-values.md), by reading.

**How it shows.** As that bug did, if a page is misplaced before the upgrade has logged the state afresh. The changed value is then kept for good.

**Cause.** Old records name no place, and old blocks have no seal.

**Fix.** An upgrade asks every holder of a coded old epoch, decodes it, codes it again and compares (`log/fragments/unsealed.rs`). A block counts once k + f members agree with it, or all its holders.
Failing that, exactly one reading must leave at most f fragments wrong, each of them another member's. Otherwise nothing is decoded, and the upgrade does not end. A salvage follows the same rule, and reports a gap.

| Elsewhere | Verdict |
|---|---|
| Blocks that are not coded | A neighbour's copy is the same |
| An epoch that just k disks show | Nothing can check it. If one of them has a misplaced page, the epoch was never acknowledged, or more than f disks have failed. Two equal fragments prove nothing, since a long run of one byte gives those too |

**Test.** `a_neighbours_records_change_no_value_in_a_salvage_of_an_old_format` in `crates/cli/tests/operate/salvage.rs`, on real processes, and `a_neighbours_fragment_changes_no_unsealed_block` fail without the fix.
`a_neighbours_records_change_no_value_in_an_upgrade` passed before it too. It shows only that such an upgrade still ends.

**Cost.** An upgrade reads all N logs, where it read about k. If a holder finds damage as it reads and too few others are left, the upgrade begins again in a new view.

**What is left** is in [1557](1557-disks-that-look-sound.md).
