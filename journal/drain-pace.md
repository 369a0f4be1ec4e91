# How a drain is paced, and when a host is safe

**Problem.** A rack of 3,000 tasks must be drained in 2 s, without its streams noticing, whether a freeze
lasts nothing or 5 s. This page has the paces that were set by hand; [evacuation](evacuation.md) has the window that replaced them.

**Choice.** Starts are spaced by time, 400 µs apart, and the limits on open moves are wide: 64 for each host.

| alternative (not built) | why not |
|---|---|
| Start everything at once | 3,000 handoffs, their hints and their commits would queue in the same sockets at the same instant, and each queue is a stall. |
| A small window of open moves, such as 256 | The pace then depends on the freeze: with 5 s freezes the rack takes a minute. |

The numbers come from the budget and were not tuned: 1.2 s of starts, then 200 ms of quiet, leaves 0.6 s
for a change of leader or one aborted move. In virtual time, every start is within 5 ms of its slot, and
200 tasks with 5 s freezes take one round.

**Dead targets.** The least loaded host is often one that has just died empty, and each move to it costs
500 ms. A host that is silent for 250 ms, or has just had a move aborted, is therefore chosen last. That
steers placement only; it never closes a move.

**A wrong first rule.** Uncordoning any host of a drain at first aborted the whole drain. A scheduler that
reuses each host as soon as it is empty, while the others still have tasks, would have cancelled its own drain.
An emptied host now just leaves.

**Ten racks at once broke the promise.** Each drain first had its own pace, so ten made 25,000 moves a second. Every
host hears of every move, and `ten-racks.yaml` (2,400 hosts) collapsed in three runs of three: p99 stalls of 11 to
13 s, over 26,000 late resumes, and 240 CPU seconds in the routers. The wrong guess was that a drain costs in
proportion to its moves; it costs moves × hosts. All drains now share one pace, which also falls with the number of
hosts for each router. With that and the damping in [overload](overload.md), the same scenario had a p99 of 8.5 ms and
no retransmission, and took 13 s instead of 5.5.

**Starts go in groups.** One start every 400 µs is 2,500 rounds of the log a second, each waking five replicas and
four routers. Letting 4 ms of starts share a round, on `rack-drain.yaml` with seeds 403 and 404:

| | p99 stall of both-ends, inbound, outbound, rapid (ms) | store CPU (s) |
|---|---|---|
| each start alone | 3.4, 2.5, 2.8, 5.8 and 2.8, 2.9, 3.6, 3.9 | 15, 15 |
| in groups | 2.0, 2.6, 2.1, 4.5 and 2.1, 2.1, 2.3, 2.9 | 13, 13 |

**A window in place of the pace by hosts; not kept.** The pace assumes that no host has subscribed, so 40,000 hosts drain at 300 moves a second.
We tried 2,500 a second, held back only while 512 of the drains' moves were unannounced, as single moves are. Drains had a window of their own, so that
they could not starve single moves. The runs were in pairs, on one set of [separate machines](third-release-at-scale.md#across-machines), and all exited 0 with no retransmission.

| `kestrel.yaml` | | p99 stall of the worst group, ms | A commit's p99, ms | The drain, s |
|---|---|---|---|---|
| As it is; seeds 1421, 1422 | pace | 5.4, 4.7 | 24, 19 | 30.2 |
| | window | 4.6, 4.7 | 26, 22 | 30.2 |
| Without `over: 30s`; seeds 1411 to 1413 | pace | 4.9, 4.5, 4.8 | 27, 27, 29 | 10.2 |
| | window | 8.7, 8.2, 6.9 | 331, 123, 120 | 1.8, 1.5, 1.5 |

Seeds 1411 and 1412 were built on 2974e2b, and the rest on a9efda8. The scenario as it is asks for 100 moves a second, so neither rule binds and it cannot tell them apart.
Where they do bind, the window drains six times as fast and stalls the `outbound` streams 1.4 to 1.8 times as long, in every pair. The stall matters more, and 10 s is well within the
minute that a rack may take. By the code, the window also counts only routers in reach, so it would open just when they are all overloaded. Ten racks, and a fleet that has not subscribed, were not run with it.
