# Judging a link by its progress

**Decision.** A data link is alive while its bytes move. The leader asks that of the data lane itself, and a link that times out sends small segments for a while.

## The problem
Health was judged by small packets, and work is done in large ones. A link that passed heartbeats and no data was invisible, so the leader found a view by trial
([237](bugs/237-pauses-beside-a-sick-minority.md), [250](bugs/250-tries-at-a-change-of-membership.md)). A value of 1 MB is one packet, so narrow could not be told from stuck ([221](bugs/221-large-write-on-a-narrow-line.md)).
And some data has no other way to go than over the bad link ([246](bugs/246-cold-start-beside-a-sick-node.md)).

## Bytes that move
A driver tells the core of each read that brings more of a packet, but not its end. Once that has gone on for 25 ms the link counts as busy, and the receiver tells the sender so, every 25 ms (`link/flow.rs`). All who wait for a peer already allowed for a busy link.
That replaced every guess that a large packet *might* be on its way: a size, a span of 4.8 s, a flag in the answer to a ping, and a way to renew the lease.

| Option | Verdict |
|---|---|
| Cut packets into frames of bounded size, each with a receipt | Not built. A hub fences after 150 ms, in which a line of 50 kB/s carries 7 kB. Frames that small would cost every fast link a copy and many receipts |
| **Count TCP's segments, which are such frames already** | A link whose packets arrive within 25 ms sends nothing more |

A hub ignores that word from a member that owes something and was granted no large value. What moves is then the log, and others would wait for it to drain.

## Calls on the data lane
After a complaint, the connectivity probe calls on the data lane too. A link is stuck if neither end has had a reply or seen it busy. The node with the most stuck links is *sick*, and so on until none is left (`views/leader/sick_nodes.rs`).
A sick node gets no role, does not count towards k or a new membership's majority, and gives up the lead. The probe is repeated every 4 s until none is sick.
In the simulator a sick hub now costs one view for two, and is not tried again while the fault lasts.

| Option | Verdict |
|---|---|
| Take both lanes down when the data lane makes no progress, and delete the fallback | [An earlier attempt](lost-branch.md) left a hub whose connections kept being reset with its roles. It also lets a backlog of data cost votes |
| **Use the finding only to place a view that is due anyway** | It ends no view, and costs no vote. But the fallback and detours stay, for [faults that pass a call](bugs/670-faults-that-pass-a-call.md), so `views/` grew |

## Small segments
The kernel gives up a connection whose bytes go unacknowledged for 4 s. If it had opened, the link then writes 1 kB at a time, with `MSG_EOR`, for 15 s. A [trial](#trials) ends or prolongs that (`types/path.rs`).
A dial that times out shows a partition, and ends that.

| Option | Verdict |
|---|---|
| Dial again with a small `TCP_MAXSEG` | Not built. It lasts as long as the connection, so a short partition would slow a link for good, and to replace a connection between hubs ends the view |
| **Small writes** | They can be undone. A partition of about 4 to 8 s costs up to 15 s of them |

The simulator's older fault, `lose_large_packets`, stops a large packet however it is cut, and we left it so. `lose_large_segments` is the wrong MTU.

## Trials
Small segments do not get past a proxy that joins them, and their term lapsed, so work found the fault again and again ([246](bugs/246-cold-start-beside-a-sick-node.md), [1221](bugs/1221-wrong-mtu-pauses-again-and-again.md)).
Now a node asks the path itself, on connections that it closes afterwards (`link/paths.rs`). It sends a small call, and then one of 10 kB. That is lost if a later call on the control lane is answered first, after 1.2 s.
It then tries the same in small segments. If that fails too, both lanes *trickle*: 900 bytes, a receipt, and so on (`link/trickle.rs`).

A trial follows a break after which the same process is soon heard, a second break, or 1.2 s of silence on the data lane. After a silence the other end tries its way too, and a bad finding breaks the link, since a proxy may keep it open for ever.

| Option | Verdict |
|---|---|
| Trickle after so many timeouts, for a term | Not built. A flaky partition would slow a sound link a thousandfold, and the end of each term would stall a bad one |
| Smaller packets and a smaller window in `link/flow.rs` | Not built. It misses the control lane, relayed packets and reroutes |
| Trickle in the driver | Not built. The simulator would only assume that it works |
| A trial after every break | Not built. A restart of a hub would cost a handshake more for each of its links |
| **Trials, and pieces below all other layers** | The simulator's fault is unchanged. A trial that wrongly fails costs 12 s of pieces |

A control lane that sticks in a proxy, while no data is awaited, brings no trial. It counts as a dead link, and gets a route. Guests' lines have no trials.

## On real nodes
[`bad_loopback.py`](../experiments/link-progress/bad_loopback.py) runs three nodes over TCP on a private loopback, whose queue makes the fault on every link. One client writes for 75 s, with 2 s between writes. One run each, in debug builds, on a busy machine.

| Fault | Before | After |
|---|---|---|
| Segments over 1,400 bytes are lost; values of 20 kB | 7 of 7 `UNKNOWN` | 31 of 31 commit. Three took 7.6, 4.5 and 2.3 s, and the rest about 10 ms or less |
| All links share 1 Mbit/s; values of 250 kB | 3 of 3 `UNKNOWN`, after 17 to 37 s | 7 of 7 commit, in 10 s each |

Calls on a dead data lane were tested only in the simulator. What small segments cost a busy hub was not measured, nor were they run under TLS.
