# A throttle's backlog failed a pod's liveness probe

**Found by** an independent test of the fix that [pauses a throttle for probes](throttle-fails-a-pods-liveness-probe.md).

**How it showed.** A redis that was under half busy was copied over a slow link. Requests queued between the probes, each probe timed out behind them, and kubelet restarted the pod: `throttles-backlog-fails-a-pods-liveness-probe`.

**Cause.** A throttle left the server a tenth of its time, and its clients went on sending. No single hold is over 9 ms, but the queue grows for as long as the throttle lasts.

Such a throttle cannot even shorten the stall. Say that it keeps a server from a share *s* of its work during a round of *T*, and that the server dirties pages at *r* times its link's rate. The freeze gets shorter by *rsT*, and requests are late by *sT*. So it loses whenever the rounds would have shrunk anyway.

**Fix.** A thread that waits for work is held for at most 20 ms between two of its own sleeps (`precopy/backlog.go`). A thread that has work of its own is held as before. That is one which was runnable for 80% of the copy in stretches of over 10 ms, or one that has run freely for a second without a sleep.

A real redis was a third busy under an open load, and throttled by 90% for 3 s, with no copy. These are single runs on a crowded machine, whose noise is the first row.

| Median; p99 of a request, ms | Requests of 0.6 ms | Requests of 20 ms |
|---|---|---|
| No throttle | 4; 162 | 28; 83 |
| Every running thread is held | 771; 1,637 | 926; 2,006 |
| With the bound | 19; 98 | 47; 111 |

**Not chosen.**

- Shorter holds. The backlog depends on the share of the time, and not on a hold's length.
- To watch the task's receive queues. A socket that is never read looks like a backlog, and a server with a pool of threads queues in its own memory.
- No throttle at all. A thread that computes, or a server that a closed load saturates, does write less when it is held.

**Cost.** A server that dirties pages faster than its link is slowed less, and so freezes for longer. Each move reads one small file for each of its task's threads, and two for each that has run for over 10 ms.

**What is left.** A server that never sleeps for a second, even when it is not held, is taken for a computation. A throttle still adds to the queue that it already has.

The bound [failed for a server that waits within its requests](throttle-queues-a-server-that-sleeps-within-a-request.md), and now goes by the time that it sleeps.

**Tests.** `TestAThrottleHoldsAServerOnlyWhileItKeepsUp`, and the script.
