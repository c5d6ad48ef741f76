# 804. The library reports a removal before it holds, and a program that believes it loses data

**Status:** fixed

**Found by.** A tester of changes of members, on real processes.

**How it showed.** A program removed two nodes of three, and erased them once `Inspect::members` lacked them, as the manual said. That was after 0.1 s, and the change took 1.8 s.
The last node never served again, and its disk lacked 200 acknowledged writes.

**Cause.** `members` listed the view last entered. That view may fail, and until Raft's voters have changed with it, a cold start needs the old members. The monitor had its own cure for this (bug 149), and the library none.

**Fix.** The protocol gives one verdict, `Membership`, and `Inspect`, `Admin`, `status` and the commands read it. `views/settled.rs` takes up new members and removed nodes only from a committed log whose voters are its members.
`Inspect::membership` shows all of it, since an empty `members` just after a start is no word that a node is gone.

| Elsewhere | Verdict |
|---|---|
| A program that removes its own node | The same bug. The leader now dismisses a node only once the change holds, and names the members. The node no longer concludes it from its own log |
| Joiners are listed before they have joined | The same bug, and the same fix |
| The status' list of removed nodes came at the recovery point, three entries early | It is now part of the verdict |
| The library had no word for data that is still being spread | `at_rest` |
| `add_nodes` judged the bound by that list | Bug 862 |
| `shutdown` counts the members of the view last entered | Harmless: that decides only whether it first hands over its roles |
| A restore's `announce` does too | Bug 801 |

**Test.** `removed_nodes_may_be_erased_once_any_node_leaves_them_out_of_its_members` in `crates/harbor/tests/library/membership.rs`. Without the fix the last node does not start.

**Cost.** A node that leaves hears so when it next asks, a second or two later.
