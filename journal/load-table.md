# The load up to which the 2 s holds

## The question

[The outlet](outlet.md) ended a starved agent's collapse, and [shared sends](shared-sends.md) then raised its capacity. These were the aims, for the kernel's TCP and Go streams, as caller and as server.

| Event | Must hold |
|---|---|
| At 70% of an agent's capacity, its CPU is halved for 10 s, or cut to a fifth; or it pauses for 3 s | The longest delay is within 1.5 times a perfect queue's, plus 0.5 s |
| At 80%, a task with 2,000 connections moves | It resumes within 2 s of the commit |
| A surge of 3 s to three times the capacity | Goodput stays over 75%, and the backlog clears in 1.5 times a perfect queue's time |
| A cut heals under 8,000 connections, or at a round trip of 120 ms | All resume within 2 s |

## The rigs

`benchmarks/overload/tcp` and `benchmarks/overload/streams` play the events, and their headers describe them. TCP's move is `hot-server-resumes-late`, and its cuts are the two scripts `pool-resumes-slowly-after-a-cut`
and `distant-pool-resumes-slowly-after-a-cut`. No load follows a surge, so its longest delay shows when the backlog cleared.

**All ran on four threads of a machine whose 32 had a load average of 50 to 125.** Under 3% was stolen, but the same agent's measured capacity ranged from 5,600 to 14,200 requests a second.
So a run's load was often heavier or lighter than its label. Every run is here, and bold ones missed.

## The kernel's TCP

Cells are the longest delay in seconds. The first run of each is from before the two fixes to moves below.

| | Allowed | Caller | Server |
|---|---|---|---|
| CPU halved | 4.8 | **7.2**; 0.8; 1.2 | 2.4; 1.5; 1.2 |
| CPU cut to a fifth | 11.2 | 11.0; **12.4**; **11.7** | **11.9**; **12.6**; **11.3** |
| A pause of 3 s | 5.0 | 4.4; 3.6; 4.2 | 4.1; 3.4; 3.7 |
| A surge | 9.5 | 0.2; 0.4; 0.4 | 2.6; 1.0; 1.8 |
| Its goodput, % of the capacity | 75 | 293; 279; 292 | 129; 282; 268 |
| A cut of the server under 6,000; 8,000; 8,000 connections | 2 | | 0.7; 0.9; 1.0 |
| The same at 120 ms, under 1,500 | 2 | | 0.9; 0.8; 0.8 |

The caller that took 7.2 s had measured a capacity of 11,400, and 6,100 to 8,300 in the next minute. Two more runs of a caller, under `perf`, took **7.3** s with half of the CPU and **12.5** s with a fifth.

**With a fifth of its CPU, an agent answers only 4 to 7% of its capacity, and not 20%.** Its oldest requests wait for the whole starvation. The profile is flat: a third goes on the socket, a third on the device,
and 15% on sends. A third of the packets that it read from the socket were duplicates, and over a quarter of those from the device were TCP's repeats. No cure was tried.

`tcp-stays-collapsed-after-the-load-falls` failed with **34**, **38** and **11** s, and with **38** and **24** s on the build before these fixes. Its control waited 29 ms.
Its rates are fixed, for a capacity of 5,500 on a fifth of a core, and these cores probably carried about 3,500. Its cause was not looked for.

### A hot server's move

CRIU moved it, and froze it for 0.7 to 2.5 s. Cells are the seconds from the commit to the last answer that was due before it, at a nominal 80%.
Only the runs marked "script" were of the script itself. The others moved one server to and fro, some with a trace of each segment. In most of those, requests waited 1 to 2 s before the freeze, so the load was really over 100%.

| Build | Runs |
|---|---|
| With [the thaw's first fix](bugs/thaw-overflows-the-device.md), bounded | Script: **5.6**; 1.4. Others: 1.97; **2.5**; **4.2**; 1.9; 1.7; 1.3; 1.7; **4.6**; **3.6**; 1.7; 1.99; **5.0** |
| And [discarded acknowledgements are not believed](bugs/discarded-acknowledgement-ends-resends.md) | **10.5**; 1.9; **2.1**; **2.5**; **2.2** |
| And the device's queue is long | Script: 1.97; 0.7. Others: **2.6**; **2.5**; **2.3**; 1.5 |
| The same, at 50% | **2.4**; 0.5; 1.3; 0.9 |

In the runs that printed their answers, the waits of over 3 s were of a few dozen to 200 requests, after the rest had been answered. Traces of two such moves showed the two causes that were then fixed, and none came in the last ten moves.
What is left is mostly the backlog itself. A perfect queue needs 0.8 times the freeze for that.

## Go streams

The ladder's longest delays, in ms at 3,000, 4,000, 5,000 and 6,500 messages a second, were 37, 96, 157 and 795 for a caller, and 52, 254, 273 and 4,301 for a server. So the capacity was taken as 5,000.

| | Allowed | Caller | Server | Server, taking it as 3,000 |
|---|---|---|---|---|
| CPU halved | 4.8 | **8.7**; 4.3 | **5.8**; **6.7** | 2.8 |
| CPU cut to a fifth | 11.2 | **13.4**; **12.0** | **11.22**; **11.3** | 11.1 |
| A pause of 3 s | 5.0 | 4.1; 3.6 | 4.3; 4.4 | 4.0 |
| A surge | 9.5 | 2.9; 3.3 | 3.5; 3.5 | 2.5 |
| A move with a freeze of 0.5 s: the resume | 2 | 0.3; 0.5 | 0.5; 0.4 | 0.3 |
| A cut under 8,000 streams | 2 | 1.86; 1.97 | 1.97; 1.95 | |
| A cut at 120 ms, under 1,500 | 2 | **2.01**; **2.10**; 1.79 | 1.68; 1.63 | |

Each distant caller that missed had four late messages (`distant-streams-outwait-a-cut`). That is probably the second which an exhausted budget of retries costs. It was not traced.

## Not measured

A TCP caller's move, a hot server's move by a standby, a proxy, the goodput of streams in a surge, and the costs in `rack-drain`, `real-rack` and `lossy-tcp`. Streams had two runs, and not three.
