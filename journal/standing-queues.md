# Standing queues in the directory

**Decision.** A hub watches the wait of its *quickest* order. If that exceeds the usual stay in two periods running, a queue stands above it. Its window then shrinks back to its plain size, and places do not expire for that wait.
And it judges a request [late](push-back.md#deadlines) as of when that would have its objects, which it takes to be two mean stays from now. The code is `admission/stretch.rs`.

## The problem
At 2.4 times its rate `shift-peak` committed about 120,000 a second, and about 88,000 once deadlines passed. We worked both out from one run's totals, on a host that stole about 8%.

[The lobby](peak-backlog.md) was meant to leave a backlog at the hubs, since its requests keep their places. But the window stretched with the stays, and a place expired after 200 ms. Each let more in, which lengthened the stays.
So the directory filled to its bound of eight windows: 115,000 requests, or about a second. It serves them in order, and knows no deadlines. A hub's rule, that a quarter of the time is enough, then lets in just those that will fail.

## The options
In the simulator: 60 nodes in six cells on `slow` machines, with the peak's mix at 160,000 a second. Each cell is thousands of commits in the fourth second, of one seed.

| Deadline | 0.25 s | 0.5 s | 1 s | 30 s |
|---|--:|--:|--:|--:|
| b3ee2c13 | | 45 | | |
| 46a7d4b4 | 35 | 50 | 54 | 88 |
| The window shrinks for a standing queue | | 55 | 72 | 96 |
| ... to half its plain size | | 50 | | 93 |
| Late as of two stays from now | | 72 | 76 | |
| Both, with one stay | 67 | 72 | 73 | |
| **Both, with two** | **65** | **81** | **82** | |

Those trials shrank the window after one period. We take two, since one stall of a hub makes every order of a period slow.

| Not built | Why |
|---|---|
| The root says that it is crowded | One more message, and sites must pass it on. The quickest order shows the same, and shows a root that is short of processor time too |
| A lobby that knows deadlines | Every request would carry one, and those with none would need a guard against starving |
| The mean wait for an order | Stalls and parked requests raise it, and [a narrow window is a cliff](peak-backlog.md#the-options) |

[Real processes](laggards.md#together) had this together with other changes.
A hub still searches its whole queue for abandoned requests five times a second. The simulator does not charge for that, and we have not measured it.
