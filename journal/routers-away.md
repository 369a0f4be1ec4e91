# Looking for routers that are all away

**Problem.** In `scenarios/routers-away.yaml` every router is away for 8 s and nothing moves. On 28 cores, release 0.4 stalled open streams
for up to 21 s, where 0.3 stayed under 1 s.

## Counting

A throwaway build counted messages by type, in copies of the scenario cut down to three cores of a busy machine. Each ran once. The counts are
for a second near the end of the outage.

| | 780 hosts, before | After | 1,800 hosts, unbatched, before | After |
|---|---|---|---|---|
| Packets of open streams | 13,700 | 13,000 | 32,400 | 30,500 |
| Packets that need a router | 560 | 490 | 1,180 | 1,250 |
| Their retries | **4,950** | **850** | **9,980** | **2,250** |
| Hellos, of which a sound fleet has 290 | 590 | 340 | 1,170 | 710 |
| Hosts' CPU for the run | 28.0 s | 24.2 s | 38.5 s | 36.0 s |
| Longest wait of an open stream | 112 ms | 30 ms | 113 ms | 115 ms |
| Longest unexcused wait of a new one | 113 ms | 660 ms | 387 ms | 901 ms |

Each packet found out for itself that the routers were gone. It went through one, then two, then three, and then through one more at each of five
tries. Streams that wait pile up during an outage, so this grew until it was a third of all traffic. By the code, a late echo on an open stream
starts the same search, and each packet to that peer gets a router's copy meanwhile.

## Options

| Option | |
|---|---|
| A smaller budget | A host here sends 18 packets a second, and may send 256 copies. But it needs that many to get round a few dead routers quickly. Not built. |
| Back off without limit, and let a router say when it is back | A partition that heals announces nothing. Not built. |
| Ask the store whether any router lives | Routers that are cut off from the store still forward. Not built. |
| One packet a second looks through every router, for the whole host | Chosen. |

Routers count as away after 500 ms of silence, so losses and short faults are handled as before. In the simulation, a host with 20 waiting streams
sent routers 854 packets in 5 s, and `TestRoutersThatAreAwayDoNotMultiplyAHostsWork` now allows 156. A host also stays with a replica that has
named the routers, and asks it once a second, not twice. That accounts for the row of Hellos.

**The price.** A stream that waits for a router finds one up to about 1.4 s after it is back. A slower sweep would break the promise.

| 2,000 seeds | Longest wait, before | After | Seeds with 0.5 s or more, before | After |
|---|---|---|---|---|
| Plain | 1.02 s | 1.04 s | 312 | 319 |
| Biased | 1.21 s | 1.23 s | 505 | 552 |

## Wrong guesses

- Calls to the store and lookups were suspected first. The calls were under a tenth of the retries, and lookups did not show.
- More load on three cores should have brought the collapse, but 2.3 times the scenario's hosts for each core did not. So these runs show the
  multiplication and its end, and only the full scenario can show that it was the whole cause.
- At first no packet but the sweep was retried through a router. A task whose scan drew no answers then hid live routers from its neighbour, which
  `TestATaskThatScansLeavesItsNeighbourTheMeansToRecover` caught. So each packet still tries one.

## At full size

`routers-away.yaml` on 28 cores of an idle machine, in turn with 0.4, seeds 5201 to 5203, with under 1% of the CPU stolen:

| Open streams | 0.4 | With this change |
|---|---|---|
| Longest wait, s | 19.5, 19.0, 16.8 | 10.8, 10.1, 10.4 |
| p99, s | 13.3, 13.0, 9.3 | 4.2, 5.7, 3.9 |
| Hosts' CPU, s | 491, 518, 458 | 394, 407, 424 |

So it halved the stall, and the 2 s promise was still broken.

## What filled the machine

Counters at full size showed no storm. About 18,000 datagrams a second went to dead routers, beside 130,000 of streams. But the kernel's share of the cores leapt from 31% to 80%, and `perf` put 49% of all
time in `__udp4_lib_lookup`.

The benchmark gave each node its own address and all of them one port. For a datagram that finds no socket, Linux walks every socket of that port. So each packet for a dead router cost over half a millisecond, which a real
one would not. The cost grows with the square of the fleet, which is why no small copy showed it. Nodes now share 64 ports. Every earlier figure for a large fleet on one machine, with nodes killed, includes that cost.

We had read only Go's profiles and our own counters, which cannot show this.

With 64 ports, one run's longest wait was 3.8 s and its p99 0.44 s, while the hypervisor took a sixth of the CPU.

## The result

On 28 idle cores and three fresh seeds, the longest wait of an open stream was 432, 429 and 184 ms, and every promise held. Most of that gain is the harness's.
