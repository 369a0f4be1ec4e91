# A pace that nobody sets

## The problem

A formula held drains at 40,000 hosts to 300 moves a second, so the 100,000 tasks of `evacuate.yaml` needed five and a half minutes. Raising the constant showed why it
was there. These are runs of 686155f with only the pace changed, on one machine of 32 cores; the patch kept a list of owed news for each host.

| moves a second | patch | runs | drain, s | worst p99 stall | routers' CPU, s | promises |
|---|---|---|---|---|---|---|
| 300 | no | 1 | 18,318 tasks in 61 s | 19 ms | 210 | unfinished |
| 2,500 | no | 3 | 42 to 43 | 190 to 1,215 ms | 567 to 605 | broken in one |
| 5,000 | no | 1 | 24 | 12.8 s | 492 | broken |
| 5,000 | yes | 3, and 1 beside light work | 21 to 22 | 28 to 39 ms; 131 ms | 250 to 271 | held |
| 10,000 | yes | 3 | 16 to 27 | 0.4 to 12 s | 486 to 659 | broken in two |
| 20,000 | yes | 3 | 35 to 45 | 19 to 27 s | 562 to 607 | broken |

Asking for more gave less, the right constant depended on the machine, and overloaded runs called hosts safe after 1.2 s although their senders had not heard.

## The routers' bottlenecks, in the order found

| bottleneck | how it showed | now |
|---|---|---|
| Each change was tested against each host again at its turn | 65% of a router | The answer of the first test is kept, 1,024 entries a host at most. Past that the archive is searched as before. |
| A router that faltered made the others rank all 40,000 hosts | 17% | Each host is filed under its owner. A router leaving and returning costs another 0.2 ms. |
| Waking hosts | With laps of 200 ms, sending took 123 of the routers' 257 CPU seconds, at 16 µs a datagram | Drains' news gets a sixteenth of the router's time, so its lap follows the measured cost. |
| 320 scattered loads for each change | 32 CPU seconds | Eight groups share a cache line. `BenchmarkDrainedMove` went from 13.8 to 7.1 µs, once each on a busy machine. |
| Probes and repeated reports of moves that only waited for their bulletins | About 8.6 datagrams from the leader for each move, by its profile | Neither is sent. The driver's rig counts 4.3. |
| Four hosts listed their caches at once | With round trips of 8 ms, a restart held a drain near 300 a second for 40 s | Up to 32, while that brings under 2,000 datagrams a second. |
| The first router to start had the whole fleet for a moment | The drain then stuck at 600 a second: a fifth of the hosts that it kept were in groups past the bound on filters | Groups are compacted. |

The wrong guess was that once matching was cheap a move would cost what its 100 senders cost. At thousands of moves a second nearly every host has news in every lap, so the cost is
hosts ÷ lap, whatever the pace. A long lap is therefore the saving. But commits wait for the lap, and a single move should not, so drains' moves are marked in the feed and have a queue
and a watermark of their own.

## The leader

The runs from here on had twelve virtual machines, which [Measured](#measured) describes. Most were cut to 25 s, and each was made once unless several are listed.

The guess had been that crowded hosts set the pace. Stepping the window from 64 waiting moves to 1,024 within one run showed otherwise: the pace stopped near 8,000 a second, streams' stalls did not change, and
orders queued for 200 ms in the leader. Its thread was full, at about 130 µs a move.

| cost | how it showed | now |
|---|---|---|
| A budget of orders was refilled once for each pass of the thread | The busier the leader, the less it sent | A backlog keeps up to 8 ms of budget. |
| Links were reviewed every 100 ms while their moves waited 800 ms for bulletins | A fifth of the thread | They rest, and record once for each move. |
| Seven reports for each move | Targets repeated `Running` while the commit waited | Four. The repeat comes after 1 to 2 s, and a large drain starts runs of 8 moves off one source. |
| A sweep of every open move each 100 ms, a map of links, and copying the drain's events | A seventh of the thread, some of it in pauses | The sweep needs a silent host; a slice; doubling. |
| 8,192 open moves, each open for a lap | A ceiling of 10,600 a second | 32,768. |

About 85 µs are left, with no peak: a third is the state machine, and the profile's top lines are all cache misses. Huge pages saved a tenth at most, and were not kept. Ten seconds needs 11,500 a second, which is the whole thread.
Giving a run of moves one target would halve the rest of the datagrams. It was not built, since it changes what the log's commands do.

## The window

The issue asked for one mechanism. The window is now the sources' limiter, `internal/base/pace`, over *flights*: admission, both hosts' orders, the routers' feed, and a round trip between hosts.
Flights are all the same work, so the limiter need not fit a capacity: it lets in as many as wait a harmless time beyond the quickest. Routers bound the moves that they have yet to announce separately, like a receiver's window.

Evacuating is bound by the leader, and its flights are slow and jittery even when idle. `ten-racks.yaml` is bound by the hosts' tunnels, which go from 20 ms of delay to 200 with little warning. One law had to suit both:

| law | commit | evacuation, s | ten racks: s; worst p99 stall, ms |
|---|---|---|---|
| 64 moves may wait, as in TCP Vegas | 9569f46 | 22.8 | 5.0; 13 |
| The limiter's fit of a capacity | 2790179 | not run | not run: on the driver's model it probed by doubling, queued for up to 2.8 s, and at a distance of 60 ms made 1,000 moves a second of 6,000 |
| The mean flight may take 20 ms more than the quickest one | 035c827 | 13.7; 15.9 and 18.4 with routers that faltered | 3.25; **244** |
| Long flights weigh more, and none is written off | 2b2d166 | 15.2 | 3.5; **113** |
| The quickest is a mean of 32, and 15 ms more | 0ed375b | 16.2 | 3.7; **208** |
| And a round trip between hosts, with 20 ms | 523439e | 12.1 | 4.0 and 3.7; **233** and **159** |
| And no more than the quickest again; chosen | c12278e | 14.4, 16.1, on busier machines | 4.2 to 4.4; 16, 18 and **169** |

All but one of these runs of ten racks were cut to 12 s. The wrong guess was that seeing the queue between hosts would be enough. It does slow the drain, and on the model it cuts a
link's queue from 4.7 s to under 60 ms. But these tunnels stay full for a second once they have filled, so the pace has to stop short of them.

| other designs that lost | why |
|---|---|
| A higher fixed pace | The first table. |
| A fixed window of 512 unannounced moves ([earlier](drain-pace.md)) | It sees only routers. It ties the pace to the lap, at 2,560 a second with 200 ms, and with no subscriber it is ten datagrams for each host. |
| Writing off a move that later ones have overtaken | Meant for dead hosts, it also hid a congested eighth of the fleet, whose queue reached 1.8 s on the model. With a tenth of its hosts dead, the model makes 11,000 moves a second without it. |
| Doubling the window at each step | Moves that meet a queue are the last to report, so that eighth swung between 8 and 186 ms. With steps of an eighth it stays under 40. |
| Timing a source's moves in the store, to keep few of them open (not built) | The store cannot tell a queue from a long freeze. The source's limiter can, so it says when a move waits, and is then given no more. |
| No spreading, with the window alone (not built) | A rack would start in 0.3 s for no gain. Its starts take 750 ms, which leaves two laps before 1.5 s. |

## Routers that come and go

**A lost router paused a drain for 4.3 s, and one that faltered for 200 ms paused it for 3 to 4.** Its hosts lacked a lap of news, and the routers that took them had no filters, so each host was sent 130 datagrams
and the links dropped some. Now such a host gets one datagram for each ask until it has subscribed or its router is back. The pauses were then 3.3 s and 1 s. What is left is the second for which shares must hold, and the listing.

**Evacuating just after all routers had restarted broke the 2 s promise,** with 390,000 stalled messages and delays of 23 s. Each of the six single moves a second woke all 40,000 unsubscribed hosts twice, at once, and those
bulletins carried the drain's news, so it ran at 400 a second where 70 was meant. Routers sent 40,000 datagrams a second each, and the links filled. Unsubscribed hosts now have a budget of turns, and a drain pays for its news whichever
turn carries it. At 12,500 turns a second (fc39328) one run held and one did not: a single machine's tunnel filled, 374,000 messages stalled, and 131 tasks were not where the store said when it ended. The three
that it printed had arrived and not committed. The budget is now the drains' measured one. So single moves wait for their bulletins until the 300 ms run out, for as long as many hosts are unsubscribed.

**A storm followed,** which [has its own entry](retry-storms.md). Once the links were full, hosts' retries kept them so for 50 s with hardly a move: 6.9 million retries and 17 million copies through routers, for 15 million packets. Refilling the budget of retries
up to 15 times more slowly while echoes are late passed 4,000 biased seeds, changed nothing here (5 million retries in 45 s), and was dropped. Probably a host that sends four packets a second never learns that echoes are late: most are
of retries, which give no sample, and the estimate halves every 500 ms. These sixteen routers share four tunnels, which carry about as much as the fleet's own traffic.

## Safe

The 1.2 s bound now excuses only a host that keeps forwarding or does not answer. It never excuses the routers. One that falls silent holds its place for 500 ms, so a router that falters
under load does not open the window or free a host by doing so. One that has had to refuse a resend reports no progress.

"Told" still means sent, and not acknowledged. Acknowledgements would double the datagrams, which are the bottleneck, and would need a rule for how many silent hosts are a few. A lost bulletin is exposed by the next,
and a sender that still misses it retries through a router. After all routers restart, news from before their snapshots is gone, and only that retry covers it.

## Measured

Twelve virtual machines have 8 EPYC cores each, joined by tunnels at MTU 1500. Four share the replicas and routers, and eight have the hosts. With 5,000 hosts each they are [crowded](../docs/reference/benchmark.md#a-crowded-machine), and
`evacuate.yaml` with no events has a p99 of 17 ms, or 27 for new streams. The hypervisor withheld up to 1.2 cores from some machine in each run. The build is c12278e; a star marks that with the change of 596e687.
Scenarios ran in full unless a row says otherwise, `kestrel.yaml` without `over`. Every promise held, except where a stall of over 2 s is shown.

| work | target | drain, s | worst p99 stall, ms | single moves' p99, ms | retransmissions |
|---|---|---|---|---|---|
| `evacuate.yaml` | 10 s; 41 ms | 16.1; 14.4 | 44; 41 | 169; 135 | 4; 2,187, which began before the drain, with 1,381 aborts |
| The same, cut to 25 s* | | 20.0 | 59 | 452 | 3 |
| The same at 9569f46 | | 22.8 | 34 | 100 | 54 |
| Cut to 35 s, losing the leader and a router for good | 15 s; 50 ms | 19.3; 18.7* | 49; 58* | 485; 495* | 0; 1* |
| Just after all routers restart* | may be slow | 47.1 | 50 | 1,375 | 1,200 |
| The same, another seed* | | 43.9 | 50 | 1,337 | 1,190 |
| The same without the star | | **never** | **20,357** | 8,671 | 1.4 million |
| `kestrel.yaml` | 1.5 s | 1.61; 1.94 | 135; 178 | 94; 151 | 240; 501 |
| The same, cut to 20 s* | | 1.66 | **8,288**, with 133,926 stalled | 2,999 | 700,574 |
| The same at ad115ab, cut to 20 s | | 1.44 | 66 | 88 | 0 |
| In full at 9569f46 | | 2.05 | 663 | 115 | 20,443 |
| In full at 686155f | | 10.3 | 96 | | 2 |
| With a quarter of the routers* | may be slow | 23.9 | 43 | 350 | 0 |
| `ten-racks.yaml` | 4 s | 5.1; 6.4* | 27; 54* | | 11; 65* |
| The same, cut to 12 s, three seeds, an earlier draft of c12278e | | 4.4, 4.2, 4.2 | 169, 18, 16 | | 106, 0, 0 |
| In full at 686155f | | 12.3 | 23 | | 0 |
| `scale/herd-hosts.yaml`; then at 9569f46 | | | 58; 43, quiet | 417; 251 | 39,148; 29,536, with its dead tasks' |
| `rack-drain.yaml`, cut to 10 s | no worse | 1.1 | 43, 21, 23 | | 0 |
| The same with starts over 1 s; then at 686155f | | 1.34; 1.57 | 18, 27, 25; 14 | | 0 |

**Every time target is missed,** though one rack met its own once. The evacuation is bound by the leader's thread, and then by these machines: an earlier run made 10,000 moves a second between pauses, and each
pause of a router's machine costs a second or more. Ten racks are bound by the hosts' tunnels, which fill near 9,000 a second. In `kestrel.yaml` the worst stalls come as the hottest tasks hop, and not in the drain:
their news goes to all 40,000 hosts at once, four times over. **In one run that set off the storm of retries, and broke the 2 s promise.** Such news is [now paced](retry-storms.md#the-trigger). Single moves miss 150 ms in an election, and while hosts are unsubscribed.

On one machine only 24 busy cores were to be had. The evacuation took 26.3 s there, in a run that was stopped before it was judged. Ten racks took 9.2 and 9.4 s, against 9.7 and 10.0 at 9569f46, with the cores 80% full.
**When their 50,000 idle streams woke, ten racks broke the 2 s promise on those cores,** with 30,545 stalled messages near ad115ab and 12,323 at 686155f. On 32 cores, f22d2d3 had evacuated in 30.3 s.

## With backoff

The same shape of machines, on a quieter day: `evacuate.yaml` at 686155f has a p99 of 14 ms for streams that nothing moves. The build is 07e2adb, and a star marks it without that commit's own change. Each figure is one run, and every promise held.

| work | target | drain, s | worst p99 stall, ms | single moves' p99, ms | retransmissions |
|---|---|---|---|---|---|
| `kestrel.yaml` without `over`, six seeds | 1.5 s | 1.46, 1.45, 1.50, 1.56, 1.47, 1.41 | 39, 62, 47, 24, 42, 27 | 231 to 335 | 1 in all |
| With a quarter of the routers | may be slow | 29.4 | 39 | 359 | 1 |
| `evacuate.yaml` | 10 s | 12.7*; 19.3, while profiled | 25*; 25 | 98*; 164 | 0*; 0 |
| The same at 686155f | | 18,318 of 100,000 in 61 s | 16 | | 0 |
| Losing the leader and a router for good | 15 s; 50 ms | 20.9 | 28 | 625 | 0 |
| Just after all routers restart | may be slow | 46.9 | 26 | 503 | 96 |
| `ten-racks.yaml` | 4 s | 5.2*; 5.3 | 7*; 37 | | 0*; 16 |
| `scale/herd-hosts.yaml`: the slowest host is back in 3.9 s | | | 43, quiet | 607 | 34,550 |
| The same seed at 686155f: 2.2 s | | | 27, quiet | 472 | 176,766 |

These tunnels did not fill under the earlier build either, in one run of hops, so six clean runs do not show that the backoff saved any. In `kestrel.yaml` the single moves' p99 is the hot tasks' hops, whose commits now wait for paced news.

The leader's thread was busy for 18 s of the profiled run's 66. Applying the log took 4.0 s of that, the driver's timers 2.8, reports 2.7, and sealing and sending 2.6. The largest single lines are cache misses of about 0.6 s each,
so no small change reaches 10 s, and none was made. The herd's hosts return more slowly than at 686155f, and why is not known.

## A scenario that spacing disturbed

`routers-cut.yaml` cuts the routers off as its drain begins, and counts on all 60 moves starting before the store notices. With 8 ms between one host's moves, some did not in two runs of nine (56 started in one of them).
The rest died with their rack, so the drain rightly never ended, and the judge excused it. No promise broke, and the scenario is unchanged.
