# Raft at 1,000 voters

**Decision.** Every node votes, and we use TiKV's `raft` library for it. We drive its clock, encode its messages and store its log ourselves. At 1,000 voters a view change costs the leader about 40 ms.

## The problem
Any minority of all nodes may be lost, so all nodes vote. Raft libraries are used with three to seven voters. We had to learn
early whether TiKV's `raft` (0.7) could serve, since the alternative was to write consensus ourselves. `openraft` needs an
asynchronous runtime, which our simulator cannot drive.

## What it costs
`cargo test --release -p harbor-stm-core measure_the_cost -- --ignored --nocapture` runs the whole control plane in one thread. Counts
are exact. Times are the real time spent in one node's control plane, without sockets or disk, on a 32-core Xeon virtual machine
that was very busy (load average over 100); we give the range of two runs.

| Event | Voters | Messages | MB | Leader, ms | Median node, ms |
|---|---|---|---|---|---|
| Founding, to the first recovery point | 100 | 3,780 | 0.4 | 4-7 | 0.1-0.2 |
| | 600 | 22,938 | 11.8 | 79-149 | 0.9-1.3 |
| | 1,000 | 38,247 | 32.1 | 257-258 | 2.3-2.5 |
| A hub killed: asking who is left, the view, and its recovery point | 100 | 1,215 | 0.06 | 1-2 | 0.05-0.08 |
| | 600 | 6,217 | 1.3 | 16-17 | 0.3 |
| | 1,000 | 10,349 | 3.4 | 39-44 | 0.5 |
| The leader killed | 600 | 10,740 | 0.3 | 40-94 | 0.1 |
| | 1,000 | 17,900 | 0.5 | 137-161 | 0.2 |
| A third of the nodes restarted | 600 | 27,500 | 10.7-11.0 | 128-132 | 1.5-1.7 |
| One second of idling | 600 | 4,484 | 0.14 | 4 | 0.005 |
| | 1,000 | 5,910 | 0.19 | 7 | 0.006 |

The library sorts all voters on each acknowledgement and counts them on each vote, so the leader's time is quadratic; at
1,000 that is 40 ms of a view change. We would look again at 3,000.

## How we use it
- **It is never ticked.** We decide when to campaign and whom to send heartbeats. Its only random number, the election timeout, is
  then never read, and one seed gives one run.
- **Its protobuf parser never runs.** That version of `protobuf` has a known crash on deep nesting. Messages and entries are in our own
  encoding, and are checked for what makes the library panic. Its build brings its own `protoc` for Linux on x86 and ARM.
- **Its configuration is built in one step.** `RawNode::new` copies the configuration once for each voter: 0.13 ms for 100, 3.4 ms
  for 600, 9.3 ms for 1,000, on every node at once after a power cut. We start it with one voter and change to all the others.
- **The whole log is one value.** It is the state and at most a few entries beyond the last eight applied; about 20 kB at 600 nodes. It is
  written whole, to one of two files in turn, and sent whole to a node that needs a snapshot. So there is no log file to compact or repair.
- **An entry holds only what is new.** A view names its members and the last recovery point, each with 600 addresses. Every node has those already, so
  the entry is just the roles: a view change is 2 kB a node, all messages included.

## Left undone
Founding and mass readmission send each node the whole log from one leader: 32 MB at 1,000 nodes, a tenth of a second at 300 MiB/s.
A node that restarts on a sound disk has nearly all of it already.
