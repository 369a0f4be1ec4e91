# One rule for routes

**Problem.** A sender never learned whether its packet had arrived. It guessed from pongs, redirects and reverse traffic, and each wrong guess had gained
a mechanism: watches, four standings, spares, hedges, a roll call, leads and twins, with 27 constants. They also repeated packets with no fault at all.
A one-way flow was doubled during a move (60 sent, 120 delivered), and so was a first packet that drew no reply.

**Choice.** Three rules, in [the design](../docs/reference/protocols.md#routes): only an echo is evidence, a packet goes to every newer place, and only its origin
retries. A task drops repeats, so no rule has to avoid a copy. This replaces what [spares](spares.md) and [evidence of reach](evidence-of-reach.md) describe.

## Echoes

| Option | Result |
|---|---|
| A separate echo for each 100 ms of each path, as in a first prototype | It passed the simulation with 66% more data datagrams and 2.7 times the pings, and allocated for each kept packet. |
| The echo rides on the reply, and that reply asks for none | `rack-drain` sent 2.32 million datagrams where the old code sent 2.35. But TCP acknowledges first and replies second, so the reply asked, and its delayed acknowledgement came too late to carry the echo. A profile of TCP tasks showed lone echoes at 18% of hosts' CPU. |
| A peer's ask vouches for the way back, for as long as an echo would | Chosen. The peer retries if the echo is lost, and a retry makes both ends search. |

Numbers are readings of a clock, so an echo says when the way was open, and a replay proves nothing new. State is for each pair of tasks and not for each host.
It then lives in one lane and moves with its task. The price is that each pair finds a dead host by itself, in 16 ms.

## No packet twice

A window that is never forgotten is unbounded, and one that is forgotten admits a replay. We follow Liskov, Shrira and Wroclawski's at-most-once messages:
numbers follow a clock, and a forgotten window leaves a floor. Wrong clocks can then refuse a packet, and never repeat one.

| Option | Why not |
|---|---|
| One table of recent hashes for the host, as in the prototype | A collision or a move admits a repeat. |
| A counter for each lane, and a bitmap | A lane's numbers are sparse for any one peer, so a second of history takes 25 KB a pair. |
| A challenge to an unknown sender | It costs first packets a round trip, and cannot tell whether a process that died had delivered the packet. |
| Renumber a refused packet if it is younger than the receiver's process | It is wrong if the receiver's clock jumps, and a fault may cost only time. |
| One saved bound for the whole host, 20 ms ahead (`e0d31d0`) | It took 50 writes a second, and refused everything for 20 ms after a restart. It also refused the first packet of any sender whose clock was behind: 5 of the 7 long waits that we traced in biased seeds. |
| Floors by hash of the pair and epoch, in a mapped file | Chosen. It costs one store for each packet. Only pairs that share a floor depend on clocks. |

A property test with moves, restarts and wrong clocks found two repeats. A peer's new epoch erased the record of its old one, and a task that moved
after a restart left its floors behind. The simulation's rule `Once`, which counts payloads and ignores numbers, caught the second too.

## Retries under overload

The wrong guess was that 256 copies a second for each lane is little. A host of `rack-drain` sends 100 packets a second. On 12 cores, which the fleet nearly fills,
late echoes drew retries, those made echoes later, and it never recovered.

| Option | Retries and lone echoes, for 1.7 to 1.9 million packets | Worst p99 | Biased seeds |
|---|---|---|---|
| Waits of at most 100 ms, and a fixed budget (`8ff4f92`) | 489,000 and 348,000 | 13 s | No stall in 60,000 |
| Each needless copy runs up a debt of 32 | 8,000 and 29,000 | 406 ms; 1,055 ms for the old code beside it, on a noisy machine | 8 stalls in under 60,000 |
| Copies cost more while echoes are late, and that fades in 500 ms | About the same bound in the unit test | | Chosen |

The debt failed because one replayed echo or one paused peer emptied the budget, just when a real fault needed it. Both need to know that an echo is of
the original, as in TCP's Eifel detection, so the echo says so. Two more things fed overloads. Each of 16 lanes had the whole allowance. And one routed copy that
overtook a direct one sent a pair's traffic through routers, which was 20 to 43% of `busy-rack`. A pair is now relayed only if nothing has come directly for 125 ms.

## What biased seeds found

Each is a siege with lost bulletins and replays. Listing the waits over 1.2 s shows causes about a hundred times sooner than waiting for a stall of 2 s.

| Wait | Cause | Cure |
|---|---|---|
| 1.41 s | A packet was being retried when its sender moved. | Unechoed packets move with the task. |
| 1.51 s | A reply took only a router, which had died. | An answer always goes straight back too. |
| 1.51 s | A late echo of a direct packet was marked as relayed. | The mark describes the packet's arrival. |
| 1.97 s | A dead router's replayed redirect passed for its answer, and ended the retries. | Hints carry the number of the packet that drew them. |

A stranded router relayed packets to a serving one that reached no host. It now forwards them as well, which the old code could not afford, since tasks saw both copies.

## Figures

On a 32-core AMD EPYC virtual machine, three alternating runs each. The first table isolates the rule: `40e8043` against its child `e0d31d0`.

| | Before | After |
|---|---|---|
| `rack-drain`: datagrams | 2.35 to 2.36 million | 2.32 million |
| Worst group's p99; hosts' CPU | 4.6 to 7.6 ms; 174 to 179 s | 3.0 to 5.9 ms; 169 to 178 s |
| `router-faults`: worst p99; retransmissions; hosts' CPU | 14 to 53 ms; 23 to 38; 11.1 to 11.6 s | 11 to 16 ms; none; 12.3 to 12.9 s |

The last row's CPU went on replies to uncached peers, which took a router as well. They now cause a lookup instead.

The second has everything up to `8ff4f92`, with the new event loop, against `686155f`'s product under the same harness. Seed 77, with the smaller scenarios run side by side.

| | Worst p99, ms | Hosts' CPU, s | Routers' CPU, s | Lone echoes and retries, of packets |
|---|---|---|---|---|
| `router-faults` | 17 to 79, now 11 to 14 | 14 to 15, now 16 to 19 | 6.2 to 6.7, now 6.4 to 7.3 | 0.2% |
| `double-move` | 244 to 247, now 244 to 261 | 227 to 239, now 205 to 228 | 48 to 50, now 16 to 20 | 0.4 to 1.4% |
| `failover` | 5.7 to 7.0, now 6.1 to 6.8 | 150 to 172, now 203 to 207 | 8.8 to 10.2, now 10.9 to 11.5 | 0.06% |

**Missed: CPU at light load.** Sixty quiet hosts took 9.0 s at `686155f`, 10.2 s with the new envelope and this rule, and 11.4 s with the new loop. Nearly all of it is cache misses after
a wake-up. The path's own functions account for about 450 of the 7,000 more profile samples, and share in 450 of map lookups. On 12 cores, which `rack-crash` saturates, that is enough to be worse:
a worst p99 of 0.9 and 3.4 s at `8f610f5`, against 1.1 and 1.3 s. Retries and lone echoes were then 4 and 9% of packets.

`routers-cut` on 12 cores gave 214 to 417 ms, against 213 to 611. With 20% loss on one path, TCP's longest stall was 7 to 15 ms. The path's work for a packet, sent and received, is 170 ns.

| Simulation at | Ordinary seeds | Biased seeds | Stalls past 2 s | Longest wait |
|---|---|---|---|---|
| `35e9bdd` | 202,000 | 248,000 | None. Three seeds failed on a late verdict that a host was unreachable, which the script now allows for. | 1.70 s |
| `f408034` | 167,000 | 188,000 | None | 1.89 s |
| `8f610f5`, whose streams to lost tasks end | 155,000 | 165,000 | None | 1.50 s |

The aim was a million of each on one commit, and there were not the cores for it.

**Not cured.** A packet that follows an echo closely is not kept, so a way that fails just then costs it. Four traced waits of 1.4 to 1.9 s were this, about one biased seed in 100,000.
Keeping every packet of a slow pair would cover some of them, at the price of a copy of each.

## One late host among prompt ones

Three large runs broke the 2 s bound with storms of retries. `ten-racks` stalled streams to one hot host for 2.3 s, where `686155f` passed. The budget and the
round trip are each sender's own. Thousands of senders whose other peers are prompt each retry the one host that is late, twice over, and it gets up to five copies of each packet.

A pair now remembers how late its last echo was, and waits twice that. In a trial, 9,600 streams from 1,200 hosts went to one task that moved, on 12 cores:

| Messages a second | `686155f`: p99, ms | Stalled messages, before | With lateness | With no retries at all |
|---|---|---|---|---|
| 19,200 | 15 | 0 | 0 | 0 |
| 28,800 | 31 to 61 | 60,408 and 12,469 | 3,203 and 9,484 | 4,878 and 41,156 |
| 38,400 | 2,154, with 442 stalled | 29,781 | 9,378 | 16,218 |

So lateness takes away about as much as having no retries would, but the guess that retries were the whole cause was wrong. At 28,800 the old host used 91% of its one core, and the
new one needs more than it has. The streams' own retransmissions then keep it behind. That loss of capacity is not cured.

The first version had a fault of its own, which 20,000 seeds missed and a reading found. A wait could now pass 200 ms, after which each later packet set the timer again, so a steady
sender whose way had died made no retry for 1.8 s. A later packet now only brings the timer forward.
