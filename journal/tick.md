# The tick

**Decision.** A busy cell's hub sends each busy member one packet a tick, and each promises the next. Meanwhile a submission from any thread wakes nobody.
A cell with little load has none. The code is `hub/tick.rs`.

This entry is of the tick's first form, in which an epoch's fragments and its acknowledgements each brought it forward. That saved no processor time. [Fixed steps](steps.md) followed.

## The problem
[The floor](floor.md) is 61 ms at 88 µs a commit. Harbor takes 160 to 190 µs, of the 213 that the machine has, so a slow host does not hold the rate.
And the benchmark was better off than a real program: its timer had a slack by which it shared the hub's wake-ups, while an application's thread woke the loop at each submission.

## What it is
| | |
|---|---|
| Busy | A member that began a transaction in the last four ticks. A cell whose average member does, by a leaky bucket |
| The promise | `ToMember::Tick` says when the next is due. The member counts on it for three times that, and then wakes by itself. The last tick says that it is the last |
| In step | Epochs already reach all hubs at about one time, so timing ticks from them needs no clock and no new message |
| It replaced | The pace of a hub's links to its members, the benchmark's slack, timers with windows, and plain members' reading of the machine's load |

The tick is as long as that pace was: nothing below eight nodes a core, and 7.5 ms at 600 nodes on 32 cores, stretched by [the pacer](pacing.md).

## What we tried
All runs are of `shift-change` at its full rate on 600 processes, and all verified. Waits are p50 / p99 in ms, and *stolen* is the core-seconds that the host took. [The trials' patch](../experiments/tick/trials.patch) has the switches.

### The first form
Acknowledgements waited for the tick, and a tick that was due waited up to half its span for fragments that were coming. One run each, of 5 s, on an idle 32-core EPYC.

| | Waits | µs a commit; at members | Wake-ups | The log's mean | Stolen |
|---|--:|--:|--:|--:|--:|
| 7147bca1 | 96 / 145; 2,878 / 3,789 | 177; 91 | 0.70 | 65 | 0; 116 |
| The first form | 111 / 166; 145 / 243 | 170; 87 | 0.69 | 77 | 1; 12 |
| ... reading the thread's clock as before | 96 / 139 | 173; 89 | 0.70 | 64 | 0 |
| ... a finished write waits for the tick | 107 / 156 | 169; 85 | 0.63 | 75 | 0 |
| ... acknowledgements go at once | 329 / 774 | 174; 90 | 0.66 | 102 | 10 |
| ... no wait for fragments; nor timed from them | 176 / 671; 154 / 276 | 177; 178 | 0.63; 0.64 | 112; 106 | 5; 2 |
| ... objects leave 2.5 ms after the tick; requests too | 135 / 212; 107 / 166 | 174; 173 | 0.64; 0.70 | 93; 73 | 1; 0 |
| ... those, and hubs look twice a tick | 153 / 483 | 175; 92 | 0.54 | 108 | 19 |
| ... hubs look three times a tick | 111 / 228 | 170; 88 | 0.63 | 77 | 1 |
| ... no alarm (unsafe) | 158 / 302 | 170; 85 | 0.66 | 113 | 3 |
| ... a tick of 5 ms; of 10 | 134 / 206; 91 / 129 | 177; 171 | 0.73; 0.74 | 94; 62 | 0; 0 |

**These runs cannot rank the levers.** The pacer spends any saving on shorter intervals, so the cost stays at 170 to 178 µs, and near the machine's limit equal runs differ by half. Fix the intervals, or give a lever to every other cell, to see one alone.
[The stopwatch](../crates/harbor/src/body/stopwatch.rs) seems to save about 2 µs, which is within that noise.

On a slower host, with the first two fixes of [the cliff](cliff.md), the first form was bad. Its p99 was 1,151, 646 and 2,276, against 2,588, 1,796 and 206 for 7147bca1, and its log took 145 to 150 ms where that took 88 to 110.
Sending acknowledgements at once did not help (1,621, 1,586, 1,412), nor did bringing the tick forward by half for them (1,191, 481, 1,324). On 24 cores it had 6,652 and 5,382, against 4,396 and 3,010.

### The form that we kept
No tick waits for anything, and acknowledgements bring one forward. One run each, of 5 s with 2 million objects, on another 32-core machine, beside the same code without the tick.

| | Without | The first form, with no wait for fragments | Kept |
|---|--:|--:|--:|
| 32 cores | 73 / 110 †; 75 / 107; 543 / 994 (8 stolen) | 87 / 139 | 69 / 98; 142 / 261 (82 stolen) |
| ... µs a commit; the log's mean | 163, 170; 48, 50 | 159; 60 | 163; 46 |
| 24 cores | 96 / 155; 96 / 146 † | 100 / 164 † | |
| 22 cores | 1,562 / 2,229 | | 122 / 195 |

† With a window of 300 requests in place of 600. These runs never filled it. Three more, beside other work, fell behind with or without the tick.
So it is no worse, and may be a little better. We did not measure what it saves an application's threads; a test shows only that they no longer wake the loop.

### For the whole 60 s
In turn with 7147bca1 and the floor, on a slow host. Neither build held the flat rate there: both gave up 3 to 28%.

## The window is too wide for a full machine
In a fallen run all 24 windows are full, with 14,000 to 21,000 requests that hold warm objects, and so meet each other. A request also leaves its window after 200 ms, which lets more in.
Three rounds in turn, of 7 s on 22 cores, which cannot hold the rate ([the patch](../experiments/tick/window.patch)). The host took at most one core-second in each, and got quicker as they went.

| Requests in a window | Acknowledged a second, thousands | p99, ms | Mean travel, ms |
|---|--:|--:|--:|
| 600, as it is | 50; 99; 108 | 7,855; 3,231; 2,500 | 899; 251; 199 |
| **300** | **113; 128; 123** | **2,244; 1,495; 1,689** | 46; 39; 46 |
| 300, for up to 1 s | 89; 111; 125 | 3,962; 2,449; 1,627 | 50; 44; 41 |
| 180, for up to 1 s | 94; 114; 121 | 3,689; 2,228; 1,906 | 24; 21; 21 |

So half the window ends the chains, and an overloaded cluster commits more. The longer stay adds nothing. **We have not changed it yet:** its cost to the peak, to distant sites and to twice the rate is unmeasured.

## Where a member's time goes
A profile of plain members, among 75 processes with the main job's rate and intervals, on a busy machine. Shares include what is called, and overlap.

| Share | |
|--:|---|
| 30% | System calls: waiting 10, the disk 6, receiving 4, sending 3, the alarm 2 |
| 30% | Jobs: the body with its stack 8, the benchmark's submitting 7, the step's way back into the core 3 |
| 12% | Handling a packet's messages. Parsing its frame is 5 more |
| 9% | Polls |
| 7% | Allocating, nearly all on one load from a cold block. [Prefetching it gains nothing](processor-time.md) |

No function of Harbor's own has over 2% but the allocator. The profile also found a timer that woke every node ten times a second, for 4.6% ([bug 347](bugs/347-idle-redis-server-wakes.md)).

## Wrong guesses
- **That members would wake less.** They woke about 135 times a second before, and do now. Their timers had already merged with the hub's packets.
- **That waiting for the tick is cheap.** Each wait lengthens the time for which a turn holds its objects, and near the limit that feeds chains of conflicts. The skeleton can wait because its machine is half idle.
- **That hubs' steps would gain by themselves.** Nothing showed. We now think that the cost must fall first: at 170 µs a tick's work takes four fifths of the tick, so steps have no room to be steps.

## What we planned next
1. The member's and the hub's short paths, and hubs that write for their members. Those are what frees the processor.
2. Then fixed steps between hubs and the root, and a lane that wakes, which take away `link/pace.rs`, the poll delay and the pacer. A finished write can then wait for the tick too, which is worth about 3 µs.
3. A smaller window, as above.
4. The report does not yet count system calls.
