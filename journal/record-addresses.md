# Addresses for records, and seals for blocks

**Decision.** A record says whose it is and where it belongs. A block has a checksum from before it was coded. A decoder that meets a wrong fragment finds out whose it is.

## The problem
[Bug 803](bugs/803-neighbours-record-changes-values.md): an erasure code fills in what is missing, and finds no errors. Any k fragments of the right length decode to something.

## Options
| For records | Verdict |
|---|---|
| Salt the checksum with the node and the place | It takes no bytes. But a record of a later version would then look like damage |
| **Write the address into the record** | 16 bytes, in a record that is padded to 4,096 |
| Refuse old records once the disk is upgraded | A crash in the first start leaves both kinds. So new serial numbers begin at 2^44, and the rules for leftovers do the rest |

| For blocks | Verdict |
|---|---|
| A flag in each block that says it is sealed | A wrong fragment could clear it |
| **The history's format says so** | An upgrade logs the whole state afresh, so one history never has both kinds |
| A checksum for each fragment | It names the culprit at once, but adds 4 bytes to fragments of 64, and proves nothing about the decoding |

## Finding the wrong fragment
A failed seal says only that one of k is wrong. The root's next fetch asks spares too. The decoder leaves out each run of as many members as it has spares, which finds a single wrong one. Then it draws 256 choices, for several.
Each attempt decodes only the epoch that failed, and counts against the poll's quota, so a search does not hold up the hub.

With a large k and many wrong fragments of one block, the draws may all fail. The recovery then does not end, and nothing wrong is served. That takes many intact records at their own addresses with wrong contents, which no fault of a disk makes.
