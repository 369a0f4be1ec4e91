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

A router finishes a lap in 125 ms however many hosts it has, so a drain wakes 40,000 hosts 320,000 times a second. On
40,000 machines that is nothing. On one it added 70% to the hosts' CPU (the table above), so a crowded run spreads each
lap over 1 s. Commits then wait out their 300 ms for the announcement. The default lap has not passed at this size on one
machine.

## Spinning servers

With 32 cores each, the 16 routers used 336 CPU seconds in run 4; with one each, 194 in run 5. The replicas fell only from
188 to 176, for 350 writes a second. Their profile is flat too: TLS writes, syncs and scheduling for each small commit.

## The hottest host

A host that 6,400 streams send to needs a quarter to a third of a core. Among several hundred runnable processes it got
less, its peers retransmitted, and it never caught up: the worst stalls of runs 1, 2, 4, 6 and 7 are on a few such hosts.
I first blamed run 6 on the other work on the machine, but run 7 failed with that outweighed. Host processes now run
nicer until they use 12% of a core. Taking priority back needs privilege, and I found no way around that; without it
a run is set up as run 7 was.

## Still open

Run 8 misses the target of 100 ms. The streams of a hot task that hopped stalled about 200 ms, and idle streams that woke
together up to 740 ms. The first was a fault of the product: see [herds](herds.md). The second is not caused by moves: with `--no-events`, the same seed
and build gave the idle streams a p99 of 216 ms and a maximum of 810 ms. Seed 6 was not run again after run 5.
