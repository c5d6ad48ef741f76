# 803. A neighbour's record passes every check, and changes values

**Status:** fixed

**Found by.** A tester of the log and the disks, at 370d2925.

**How it showed.** One page of one disk of seven got the bytes of a neighbour's page. Five scrubs saw nothing. After a restart of all nodes, a value had a second half that nobody wrote, and `status` said "Healthy".
A power cut did the same with no file edited: on ext4 without a journal, a new segment can show the blocks of a neighbour's deleted one.

**Cause.** A record's checksum proved only that some node of the cluster had once written it somewhere. The decoder took a fragment's index from who had sent it, and nothing checked what came out.

**Fix.** [Three layers](../record-addresses.md).
- A record names its node, its segment and its offset, and counts nowhere else. That holds for a start, the audit, the scrub, a fetch and a salvage, since all read through `record::read_all`.
- A block ends with a checksum of its epoch and its bytes, which is made before it is coded, and checked after it is decoded.
- If that fails, the decoder tries other members. It then codes the block again, and tells each member whose fragment differs. That one drops the batch as damaged and catches up, and `status` names it.

| Elsewhere | Verdict |
|---|---|
| A foreign label, opening or listing | Fixed: each is part of a record |
| A salvage | Fixed: it reads each directory as its own node's, and passes over wrong fragments. It does not name their nodes |
| Segments that a lender removes | Fixed, as any other freed blocks. A hub's pen has the lender's id |
| A fragment that does not parse stalls a recovery for ever | Fixed by the third layer |
| A neighbour's `views` file | It names its owner already, and stops the node |
| Logs of formats 26 to 29 | They have neither addresses nor seals, and are read as before. The first recovery logs the whole state afresh. After that an old record has a dead tag, and a serial number below all new ones |

**Test.** `a_neighbours_record_changes_no_value` and `a_wrong_fragment_in_an_intact_record_is_passed_over_and_its_node_named` in `crates/sim/tests/log/damage.rs`. Both fail without the fix.
`wrong_fragments_are_passed_over_and_only_their_members_are_named` in `log/fragments/mod.rs` has up to seven wrong fragments of one block.

**Cost.** Format 30. 16 bytes for each record and 4 for each block, and one more pass of CRC-32 over a hub's block. A salvage decodes each epoch by itself, which takes about half a millisecond more for each coded epoch if one of the first k disks is missing.
