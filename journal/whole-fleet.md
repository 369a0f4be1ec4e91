# Fitting the whole fleet on one machine

`kestrel.yaml` is 40,000 hosts in 400 processes, with 66,000 to 96,000 messages a second. Setting it up was never the
problem: the first run was warm in 63 s, and the largest host process held 121 MiB. CPU was. All runs were on a 32-core
virtual machine that other builds and tests were using too, so they are single observations, and most changed several
things at once. From the second run on, except where noted, the run had a higher scheduling weight than that
other work.

| run | seed | what changed | outcome | p99 stall, worst group |
|---|---|---|---|---|
| 1 | 6 | Three cores for each host process. | 1,261,406 stalled; the drain never ended | 52 s |
| 2 | 6 | One cache walk in 10 s. | 1,492,809 stalled | 79 s |
| 3 | 6 | Bulletins had been added. One core each, 8 ms batches, huge pages. | Still at full CPU 45 s after the traffic ended; stopped | |
| 4 | 6 | Back-off in the agent, 1 s bulletin laps, hosts nicer than servers, 5 ms batches. | 290,296 stalled, but it recovered between peaks | 7.2 s |
| 5 | 6 | One core for a router, two for a replica, 8 ms batches. Timeouts that stretch with lag had been added. | Every promise held, with no retransmission | 46 ms |
| 6 | 61 | None, and no extra weight. | 116,825 stalled | 3.0 s |
| 7 | 61 | None. | 126,984 stalled | 13 s |
| 8 | 61 | A busy host process takes its priority back. | Every promise held; 28,875 retransmissions | 500 ms |

## Wake-ups

A message costs the hosts 250 to 500 µs of CPU, in a flat profile: context switches, and a cold cache and TLB after each.
It wakes a host five times: the send timer, the data, the echo, the delayed acknowledgement's timer, and the
acknowledgement. At the scenario's rate that is the whole machine. These are the hosts' CPU seconds for a tenth of the
fleet, with 7,000 messages a second for 8 s:

| | no moves | 94 moves a second |
|---|---|---|
| three cores a process | 24.4, 28.4 | |
| one core | 20.4, 26.5, 19.8 | 33.6 |
| and 2 ms batches | 19.5 | |
| and 4 ms batches | 17.4 | 23.7 |
| and 4 ms batches, on huge pages | | 19.3 |
| and 8 ms batches | 14.3 | |

I expected batching to halve the cost, and it took off 30%: a host's own state is cold however it is woken. It is paid for
in a median round trip of 15 ms in place of 0.5 ms, so it is on only for a crowded machine. Fewer acknowledgements would
save more, but the streams' timers are fixed by the benchmark's rules.

## Overload that fed itself

Run 3 was a fault of the product, not of the machine. Once routers were slow for a second, hosts made them slower:

| amplifier | fix |
|---|---|
| Each verdict of silence walked the whole cache. A slow hot host earns thousands of verdicts a second, and this was 18% of the hosts' CPU in run 1. | One walk in 10 s. It only saves a trip through a router. Alone, this cured nothing (run 2). |
| A host that found all 16 routers silent pinged each ten times a second. | The gap doubles to 800 ms, which is still under a stream's longest retransmission timer. |
| Each miss was sent again through every router in turn. | After the first, a try goes only to a router that is thought to answer. |
| A gap in the bulletins was given up after 1 s. That doubts the whole cache, so all traffic went to the routers. | The requests back off, so giving up takes several seconds. |

## Bulletins

A router finished a lap in 125 ms however many hosts it has, so a drain woke 40,000 hosts 320,000 times a second. On
40,000 machines that is nothing. On one it added 70% to the hosts' CPU (the table above), so a crowded run spread each
lap over 1 s, and commits waited out their 300 ms for the announcement. [Subscriptions](../docs/reference/protocols.md#bulletins)
made that needless: with the default laps, the median commit on one machine is now 18 to 41 ms in place of 334 ms.

## Spinning servers

With 32 cores each, the 16 routers used 336 CPU seconds in run 4; with one each, 194 in run 5. The replicas fell only from
188 to 176, for 350 writes a second. Their profile is flat too: TLS writes, syncs and scheduling for each small commit.

## The hottest host

A host that 6,400 streams send to needs a quarter to a third of a core. Among several hundred runnable processes it got
less, its peers retransmitted, and it never caught up: the worst stalls of runs 1, 2, 4, 6 and 7 are on a few such hosts.
I first blamed run 6 on the other work on the machine, but run 7 failed with that outweighed. From run 8, host processes ran
nicer until they used 12% of a core. Taking priority back needs root, and a nice process also yields to whatever else the
machine runs. Beside builds and tests, five of eight later runs stalled for over 2 s, and up to 25 s.

## Rounds that stretch

A second profile, of the whole fleet with 8 ms batches (f62c4bc), was as flat as the first. The largest single items looked
like cache misses: the first touch of a host's table, timer heap or journal. But a fifth of the hosts' CPU was the cost of
batching by Go's own poller:

| share of the hosts' CPU | what | now |
|---|---|---|
| 8% | Go's monitor thread. The batching slept in a raw system call, so the process never looked idle. | The process waits on one timerfd, and the monitor sleeps. |
| 5% | Setting each host's timerfd after every event | A deadline is a word that each round scans. |
| about 6% | Parking and readying two goroutines for each host | One goroutine serves a private epoll instance, on which nothing waits. |

That is `harness/poller`. With an immediate acknowledgement of a reply after a quiet spell, which removes one of a message's five
wake-ups, the hosts went from 1,000 to 902 CPU seconds. I had expected a third less; the misses remain, and rounds
started at 4 ms in place of 8. With subscriptions it is 780.

The larger gain is in overload. A fixed gap cannot help a machine that is short of CPU: every process becomes runnable,
the hottest gets an equal share, and that is too little. So each process now lengthens its gap by eight times its recent
wait for a core. With a dozen processes to a core, that settles at one or two runnable on each, where a fair scheduler gives a hot
host or a router what it needs. The nice levels went, and root with them. These runs had 6,000 hosts in 60 processes, one replica
and two routers, and a peak of 4 s in 15:

| build | cores | messages a second at the peak | quiet p99 | messages over 2 s | retransmissions |
|---|---|---|---|---|---|
| Fixed 8 ms, and nice levels (f62c4bc) | 4 | 36,000 | 16 s | 166,721 | 415,147 |
| Stretching rounds (7a28c1f) | 4 | 36,000 | 56 ms | 0 | 0 |
| The same | 3 | 36,000 | 47 ms | 0 | 0 |
| The same | 4 | 52,000 | 3.7 s | 21,950 | 100,902 |
| The same | 4 | 72,000 | 11 s | 149,720 | 642,549 |

Each is one run, and another program was exhausting the machine's memory meanwhile, so read them for their shape. The cliff has
moved and has not gone: the load is open loop, and past it retransmissions add to the work. The whole fleet then passed on half
of a quiet machine, with 72 ms against 21 ms on all of it.

Two things were wrong in the first version. It batched the warm-up too, which is hundreds of round trips in a row: 167 s, against
103 s without. And a hot host stretched its rounds like any other, though they were full already. The group with the hot tasks'
hops had 80 ms with that and 52 ms without, in one run each on a busy machine.

A session for each process, so that the kernel's autogroups weigh it like a neighbour's build, changed nothing beside two busy loops
on four cores (quiet p99 of 44 and 47 ms), and was not kept.

## Separate machines

The first runs across machines missed the target of 20 ms, with 27, 28 and 113 ms, and the worst groups were `idle` and `hot`. I suspected the 30,000 idle
streams that wake together. They do not matter: on a quiet cluster the p99 of all messages is 3.8 ms in the two seconds after they wake, and 3.6 ms before.
One seed, on one set of 4-core machines:

| build | machines for hosts | p99 stall, worst group |
|---|---|---|
| f62c4bc, which had missed | 31 | 12.3 ms |
| f62c4bc | 50 | 8.6 ms |
| a9c3b36 | 50 | 6.4 ms |

So the miss was probably the machines', from which the hypervisor had taken hundreds of CPU seconds. Splitting each message's delay by the
machines at its ends shows what is left. A few hundred messages at a time wait 60 to 100 ms, all with an end on one machine, and a different machine each time. No message was sent
more than 41 ms late, and 99% within 0.4 ms, so it seems to be the machine's tunnel that pauses and not its hosts. The hottest host, with 5,000 messages a second, has a p99 within 1 ms of the rest.

To finish sooner, the final runs (5e18ff8) used three sets of machines at once, and two of three missed again: 17, 21 and 24 ms. The median round trip was
2.1 to 2.5 ms in place of 1.3, and the run with no events had 19 ms. In the worst run the slowest messages gathered on two machines, from which the hypervisor had taken
about 150 CPU seconds each. The sets may have competed with each other, which was not tested. The final build was not run on a set by itself.
