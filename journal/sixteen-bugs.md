# Sixteen bugs

**Decision.** Tests and audits are not enough. After each batch of changes, one of us who did not write the code also reads it, with intent to break it.

Reading the code at 07b6fc3 and attacking it broke each of the five promises, while all our tests passed. It gave sixteen bugs and five
suspicions, and all five were true. Each is fixed at its cause, and has a test. The *kin* are further bugs that we found by looking near the first.
[A second reading](review-of-fixes.md) then attacked the fixes.

| # | What went wrong | Cause | Fix | Why our checks missed it | Tests |
|---|---|---|---|---|---|
| 1 | A `WATCH` loop lost an acknowledged update | A turn answered `WATCH` with a mark that was not durable; the lost write was later committed with the same mark | No answer leaves a turn until all that it read is durable ([WATCH](watch.md)) | The simulator ran no Redis code, and the window is one epoch | [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `answering_a_watch_before_its_marks_are_durable` |
| 2 | A frozen process returned after a stand-in had run under its id. It ran committed transactions again, and called itself caught up without what the stand-in had stored. Kin: without being readmitted, it could still acknowledge epochs and overwrite the accepted records at its hub | Incarnations had no order, so a replaced process was readmitted with its memory, and a hub heard whoever spoke under an id | The Raft log numbers each id's [generations](generations.md). Peers ignore an earlier one, and a process that finds a later one stops | The simulator ended a node's process before it started the next, and no check counted the disks that an epoch was on | [`sim/tests/twins.rs`](../crates/sim/tests/twins.rs); [`cli/tests/operate/twins.rs`](../crates/cli/tests/operate/twins.rs); [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `letting_a_replaced_process_run_its_transactions_again`, `letting_a_replaced_process_vouch_for_its_disk`, `hearing_a_replaced_process` |
| 3 | The Redis expirer deleted a library object; the library saw `WATCH` placeholders and expired keys; `WATCH` missed a library write that was undone | Redis kept its header inside the value, and knew it by three magic bytes | [An envelope](envelope.md) beside the value, owned by the library | One string was all that any test gave to both sides | [`redis/tests/redis/library.rs`](../crates/redis/tests/redis/library.rs): `no_bytes_pass_for_a_header`, `the_library_sees_no_placeholder`, `a_watch_notices_every_write_by_the_library`; [`fuzz/src/targets/values.rs`](../crates/fuzz/src/targets/values.rs) |
| 4 | `Harbor::scan` was stale on a node that was cut off | A live page came from the last durable epoch that its hub knew. Only the Redis layer ran a transaction first | Every page waits for an epoch that its hub had not yet closed ([scans](scans.md)) | The simulator took live scans only while nothing was written | [`sim/tests/log/scans.rs`](../crates/sim/tests/log/scans.rs): `a_hub_that_is_cut_off_serves_no_page`; [`harbor/tests/library/cluster.rs`](../crates/harbor/tests/library/cluster.rs): `an_isolated_hub_serves_no_stale_scan`; [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `scanning_without_an_epoch` |
| 5 | `KEYS` and `DBSIZE` left out keys that existed throughout | An old snapshot was judged by the present clock | The clock is read first, and a key is left out only once a transaction has found it gone ([scans](scans.md)) | No test's walk outlasted a key's expiry | [`redis/src/commands/walks.rs`](../crates/redis/src/commands/walks.rs): `a_walk_that_outlasts_its_keys_lists_them_all`, `a_key_that_was_renewed_after_its_page_is_listed_and_spared` |
| 6 | A read-only user crashed a node with `unpack` on a sparse table | The C compiler deleted Lua's test for overflow, and our wrapper forgot `unpack`'s default end | Lua is compiled with `-fwrapv`; the wrapper is gone ([advisories](lua-advisories.md)) | The test tried only the arguments that the wrapper checked | [`redis/tests/redis/scripts.rs`](../crates/redis/tests/redis/scripts.rs): `the_published_attacks_on_lua_fail` |
| Kin of 6 | Arguments that collide in Lua's string table ran past every time limit | No instruction runs while they are handed over | The clock is checked for each ([advisories](lua-advisories.md)) | Limits were tested from inside scripts only | [`redis/tests/redis/scripts.rs`](../crates/redis/tests/redis/scripts.rs): `arguments_that_collide_in_lua_s_string_table_count_toward_the_time_limit` |
| 7 | Silent connections stopped a node: "the disk failed" | Each port had its own limit, and their sum ignored `ulimit -n`; `EMFILE` counted as a disk failure | Descriptors are shared out from the real limit; opening a file waits for one ([strangers](strangers.md)) | No test lowered the limit | [`cli/tests/operate/strangers.rs`](../crates/cli/tests/operate/strangers.rs): `silent_connections_on_every_port_leave_room_for_the_disk_and_for_clients`, `a_lack_of_descriptors_is_no_failure_of_the_disk` |
| 8 | Strangers made a node buffer 1.7 GB | Errors before login had a logged-in client's allowance | All traffic before login is charged to a small pool of its own ([strangers](strangers.md)) | The tests of buffers all logged in first | [`cli/tests/operate/strangers.rs`](../crates/cli/tests/operate/strangers.rs): `strangers_cannot_pile_up_replies` |
| Kin of 8 | Unfinished TLS handshakes, waiting scripts and replies that wait for commits had no joint bound | Each was bounded alone | A cap on a handshake; one shared budget for the others ([strangers](strangers.md)) | We tested one greedy client at a time | [`harbor/src/net/tests.rs`](../crates/harbor/src/net/tests.rs): `a_stranger_cannot_pile_up_a_long_handshake`; [`redis/tests/redis/hostile.rs`](../crates/redis/tests/redis/hostile.rs): `more_large_replies_than_a_node_has_room_for_all_come_in_the_end` |
| 9 | Legal large writes broke links, and could stop the cluster for good, with clients left hanging | Records on cached objects passed by the limit on an epoch; every hub could overstep it at once; packets were never split; any word of a recovery restarted the give-up timer | [Everything waits for room](large-values.md): a budget at each member, shares and own epochs at each hub, credits and parts on each link. A busy link is not a silent one. Only progress restarts that timer | The simulator had no frames, queues or bound on an epoch, and its values were small beside the real limits. The one real test of large objects used no cached objects, and raised the timeouts | [`sim/tests/large_values.rs`](../crates/sim/tests/large_values.rs); [`sim/tests/log/recovery.rs`](../crates/sim/tests/log/recovery.rs): `clients_are_not_held_for_ever_by_a_recovery_that_stands_still`; [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `never_splitting_a_packet`, `overfilling_an_epoch` |
| 10 | 3,000 of the README's first example at once: 82% failed with `TimeLimit` | A body that waited for an object held one of 512 threads. The run with the turn queued behind them, and was charged for it | [A waiting body is suspended](running-bodies.md), and is charged only while it has a thread. For bodies that walk one list, [reading ahead](discovery.md#reading-ahead) | The simulator had endless threads, and the one test of the limit used bodies that declared their keys | [`harbor/tests/library/bodies.rs`](../crates/harbor/tests/library/bodies.rs): `thousands_of_bodies_that_discover_the_same_keys_all_commit`; [`sim/tests/threads.rs`](../crates/sim/tests/threads.rs); [`sim/tests/read_ahead.rs`](../crates/sim/tests/read_ahead.rs); [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `waiting_on_threads` |
| 11 | `restore --overwrite` shut clients out and could not finish | The values that a batch replaces count against the limit on reads | A batch that is too large is halved, in `FLUSHALL` and the expirer too; `restore --abort` ([backups](backups.md)) | Tests restored only into clusters that were empty, or held the same data | [`cli/tests/operate/backup.rs`](../crates/cli/tests/operate/backup.rs): `a_restore_overwrites_values_that_have_outgrown_a_transaction`, `an_aborted_restore_lets_clients_in_to_what_is_there`; [`redis/src/commands/walks.rs`](../crates/redis/src/commands/walks.rs): `keys_that_have_outgrown_one_transaction_take_several` |
| 12a | A client that polled in its turn kept a writer out for 5 s or more | Each confirmation restarted the hub's deadline, and nobody was charged for the wait | The clock stands still for 8 confirmations, and then runs ([WATCH](watch.md)) | No test confirmed more than a few times | [`sim/tests/turns.rs`](../crates/sim/tests/turns.rs): `a_body_that_keeps_confirming_loses_its_turn_like_any_slow_one`, `a_body_that_confirms_for_ever_meets_the_time_limit` |
| 12b | 16 dropped snapshots made a backup fail | Nothing freed a snapshot but its last page or a minute of disuse, and the 17th was refused | Dropping frees it, and the 17th waits ([scans](scans.md)) | Every test read its snapshots to the end | [`harbor/tests/library/transactions.rs`](../crates/harbor/tests/library/transactions.rs): `dropped_snapshots_hold_up_no_other`; [`sim/tests/log/scans.rs`](../crates/sim/tests/log/scans.rs): `a_snapshot_over_the_limit_waits_until_another_is_let_go` |
| 13 | `WATCH` missed a key that came and went | In a turn the placeholder stayed uncommitted, and the run was revalidated by value | `Tx::commit_retaining` commits marks and keeps the turn ([WATCH](watch.md)) | The test of this case never had a turn | [`redis/tests/redis/watch.rs`](../crates/redis/tests/redis/watch.rs): `a_key_that_comes_and_goes_during_a_turn_fails_the_exec`, `a_key_that_the_library_changes_and_changes_back_during_a_turn_fails_the_exec`; [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `keeping_the_marks_of_a_turn_uncommitted` |
| 14 | A changed type read wrong values; some types committed and could not be read. The same for idempotency tokens' results | `postcard` names no fields and no types, and `set` never read its bytes back | [CBOR, checked in both directions](typed-values.md) | Tests read plain types, with the type that wrote them | [`harbor/src/encoding/typed/tests.rs`](../crates/harbor/src/encoding/typed/tests.rs); [`harbor/tests/library/transactions.rs`](../crates/harbor/tests/library/transactions.rs): `a_token_returns_its_first_result_or_an_error` |
| 15 | A nested `atomically` committed once for each run of the outer body | Nothing told a body's call from any other | `Error::Nested`; and `Error::WouldBlockNode` for a callback that would wait for a node ([running bodies](running-bodies.md)) | No test or simulated body ever submitted | [`harbor/tests/library/bodies.rs`](../crates/harbor/tests/library/bodies.rs): `a_body_can_neither_submit_nor_wait_for_its_node`, `a_callback_may_submit_but_not_wait` |
| 16a | A change of view ended `KEYS` on healthy nodes, with an untrue reason | A lost snapshot was reported as `Unavailable`, and scans had timeouts of their own | Scans share the member's session and give-up timer; `SnapshotLost`; `KEYS` starts over ([scans](scans.md)) | The simulator let any scan fail | [`redis/tests/redis/faults.rs`](../crates/redis/tests/redis/faults.rs): `a_change_of_view_ends_no_command_over_all_keys_on_a_node_that_stays`; [`sim/tests/log/scans.rs`](../crates/sim/tests/log/scans.rs): `a_page_waits_out_a_change_of_view_and_a_snapshot_says_that_it_is_lost` |
| 16b | `WATCH` loops starved behind clients that timed out | A dead connection's turn stayed in line, and its client joined again at the end | The client's next connection takes the turn over ([WATCH](watch.md)) | No test's client timed out | [`redis/tests/redis/watch.rs`](../crates/redis/tests/redis/watch.rs): `a_client_that_keeps_timing_out_keeps_one_place_in_line` |
| Suspicion 1 | True: an overheard admin token let anyone restore, back up or command | One fixed token both looked and acted | The token only looks; a change is signed over a challenge ([strangers](strangers.md)) | We tested wrong credentials, never replayed right ones | [`cli/tests/operate/strangers.rs`](../crates/cli/tests/operate/strangers.rs): `what_is_overheard_of_the_harbor_command_changes_nothing`; [`harbor/src/http/access.rs`](../crates/harbor/src/http/access.rs): `a_signature_is_good_for_one_node_challenge_path_and_body` |
| Suspicion 2 | True: a recorded conversation on plain TCP was accepted again | The fingerprint was a constant | Hellos are signed, and on plain TCP answer a challenge ([strangers](strangers.md)) | The same | [`harbor/src/net/tests.rs`](../crates/harbor/src/net/tests.rs): `a_conversation_that_was_overheard_cannot_be_replayed` |
| Suspicion 3 | True: idle connections kept peers out | A full port stopped accepting | It closes its oldest stranger ([strangers](strangers.md)) | Only the HTTP port had such a test | [`harbor/src/net/tests.rs`](../crates/harbor/src/net/tests.rs): `silent_strangers_make_way_for_a_peer` |
| Suspicion 4 | True: a block sent again after `TRYAGAIN` or `UNKNOWN` ran without its `WATCH` | Any reply to `EXEC` ended the attempt | The connection keeps its marks; the documents say to begin again from `WATCH` ([WATCH](watch.md)) | Tests resent only unwatched commands | [`redis/tests/redis/faults.rs`](../crates/redis/tests/redis/faults.rs): `an_exec_does_not_run_unguarded_when_it_is_sent_again_after_a_refusal`; [`sim/tests/planted.rs`](../crates/sim/tests/planted.rs): `forgetting_a_watch_when_its_exec_is_refused` |
| Suspicion 5 | True: a restore stuck at `memory_limit_mb` | Its writes were refused like any others, and no client could make room | A backup that cannot fit is refused first; any other passes the limit ([backups](backups.md)) | No test had both | [`cli/tests/operate/backup.rs`](../crates/cli/tests/operate/backup.rs): `a_restore_is_refused_if_it_cannot_fit_and_otherwise_finishes_whatever_the_memory_limit` |

## What the misses had in common
- **The simulator was kinder than the world** (1, 2, 9, 10, 13). It had endless threads, no frames, one process for each node, and no Redis code.
  More seeds could not have helped. It now has all four, and catches each of these five when it is planted again.
- **Features were tested one at a time** (3, 5, 11, 14, 15, suspicion 5). The bugs lay where two meet: Rust and Redis on one key, a walk and an expiry,
  a restore and a full cluster, a type and its next version.
- **Our test clients were polite** (6, 7, 8, 12, 16b, suspicions 1 to 4). They logged in first, read to the end, never timed out, and replayed nothing.
- **A check stepped round the hard case** (4, 9, 16a). Scans were taken only in peace, any scan was allowed to fail, and a test raised the timeouts.
  An excuse in a check is a place where a bug can live.
