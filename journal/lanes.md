# Forwarding on many cores

**Problem.** A host had one lock and one socket, which orders and handoffs shared with the data. At 200,000 messages a second no move
committed in 30 s. Trials before this work had found the floors: a send costs about 5 µs however it is asked for, and a wake-up 14 to 42. Only sending
and waking less often help. io_uring, AF_XDP and packet rings gained nothing or lost.

All figures are from 32-core EPYC virtual machines whose kernel packs runnable threads onto few cores (`sched_vcpu_pack`). Threads there waited
for a core while a third of the cores were idle, which hurts a design with more threads.

## What lanes share

| Option | |
|---|---|
| One lock, with system calls and ciphers outside it | Streams and routes alone take more than a core at that rate. Not built. |
| A whole agent for each lane | Each would have its own cache, so one host could use an old version after a new one. Not built. |
| A cache that is read without waiting, and mailboxes to each lane | Every step of a handoff becomes two messages and a state between them. Not built. |
| One reader-writer lock, taken once a batch | Chosen. Control stays single-threaded and may touch anything, and a lane pays two atomics a batch. |

The price is that each step of control waits for the slowest lane's turn. Most of the bottlenecks below are that price.

A mutex around the callbacks of kinds that have not opted in would not have been enough: one task's callback may touch another's stream. Such a
host has one lane, and so exactly the old rules.

## Lanes are not threads

The trials had a thread for each lane. But a host with 6,000 packets a second and 16 lanes would then wake for every packet. So lanes are state, and
workers share them out by load. Four workers at 30% took 13 µs for each packet in or out, where one took 8.5, so a worker now sheds lanes at 85% and not 70%.

## Rounds, polling or sleep

A rate cannot tell 10,000 independent packets a second, which rounds make cheap, from one exchange repeated 10,000 times, which rounds
would slow tenfold. Making the round proportional to the last batch caps any closed loop at the threshold rate, so that was not built. A worker instead tries rounds,
and leaves them as soon as it counts under three quarters of the messages that it expected. Polling is tried in the same way. Failed trials back off to one in 2 s.

Starting rounds at 1,200 wake-ups a second and not 4,000 saved 10% of the hosts' CPU on `real-rack` and 29% on `hogged-rack`. Their delays doubled, but in one run each, and later
runs showed that much noise. They start at 2,000, and sooner for namespaces on a crowded machine.

Starting sooner for Go tasks too was a cost that went unnoticed, since only `real-rack` had been tried. On an idle 32-core machine, with alternating runs on three seeds, `rack-drain`'s worst p99 was
7.1, 9.5 and 17.7 ms with it (`1215f01`), and 6.1, 3.9 and 3.4 without. The hosts' CPU fell too, from 246 to 265 s to 218 to 242. In one run each, `ten-racks` went from 49 ms to 2.8.

Go's poller costs a lone packet least, but no thread may be in it while a goroutine runs, so only the first worker sleeps there. Its sockets sit behind an epoll that it
mutes during a round. Otherwise each arrival would wake a thread that has nothing to do.

## Devices

The TUN library summed every payload, and could not cut TCP behind an extension header: 103 KiB passed where 2 GiB should. Our own splitting and joining
sum nothing in the common case, and handle the rest in software.

A flood on a full link used to fill the card's queue, and stall the neighbours for up to 12 s. A small send buffer would push back, but datagrams that wait for a dead
neighbour's ARP reply fill it for seconds. So the agent reads the backlog itself after each 48 KiB from a device, discounts what does not move, and stops reading only those devices.
Beside a flood on 100 Mbit/s, a quiet connection got 1,346 and 1,420 echoes, against 1,300 without Perch.

## The bottlenecks, in turn

| Seen | Cause | Cure |
|---|---|---|
| A host 20 s behind used two cores | A worker that was too busy to report its load passed for idle, and was given more lanes | A silent worker counts as full unless it sleeps |
| A pass of 30 to 40 ms when traffic began | Guessed: opening a source port doubled the descriptor table, which waits for RCU | The table is grown at the start. Passes as long were still seen afterwards. |
| Lanes stood still for 40% of the time | 300 redirects a second, each a stop of over 1 ms | News waits for eight times the last stop's length |
| Orders were seconds late | They queued behind those redirects | Control reads its socket dry, sheds surplus hints and stops the lanes once |
| 20 to 43% of packets also went through a router | Each of 16 lanes had a whole budget for retries | One budget for the host: 1 to 7% |
| One turn took hundreds of milliseconds | A task fired all its overdue timers at once | 32 a turn |
| The hottest task's worker never caught up | It sent after every 32 datagrams, so falling behind made it no cheaper | It reads on for up to 2 ms |
| A sudden load overflowed the sockets | Each doubling of the workers waited 10 ms for its mean to rise | A pass of 4 ms sheds at once. Sockets may still overflow. |

**A wrong guess.** On six cores a pass took 3 s and almost no CPU. I blamed the kernel's one lock on nested epolls, and took it out of the path. The pause stayed, and
no thread was ever in that lock when sampled. The host simply had one thread among 64 runnable ones.

## Where it ended

Three alternating runs on fresh seeds. The machine lost 14 to 224 s of processor time to its host in every round but the new code's third, which lost 0.3 s.

| Worst group's p99 stall; drain | 686155f | With lanes | Target |
|---|---|---|---|
| `bulk-rack`, beyond the freeze | 6.7, 6.5, 10.2 s; 14 to 16 s | 52, 85, 85 ms; 1.5 to 1.6 s | Met |
| `hogged-rack` | 7.2 s, 5.6 s, 7 ms; 6.0, 4.3, 0.5 s | 932 (4 messages stalled past the promise), 18, 13 ms; 0.55 s | 15 ms: met in the quiet run only |
| `busy-rack` | 27 s, and 2 of 100 moves (one run) | 3.4 s, 8.5 s, 569 ms; 3.2, 7.6, 1.3 s. Promises held in the quiet run only. | Missed |
| At half its rate | | 24 ms, 5.3 s; 0.7, 3.1 s | |
| At 60,000 messages a second a host | | 17, 26 ms; 0.5 to 0.6 s | |
| On six cores (one run) | | Nothing lost, in 1 GiB, but 5 of 100 moves in 20 s | Missed |

| Two namespaces' hosts, 12 cores, two runs | 686155f | With lanes | Against VXLAN | Target |
|---|---|---|---|---|
| Round trip, µs | 310, 335 | 130, 108 | 1.2 times | Met |
| Small packets, thousands a second | 67, 69 | 870, 930 | 4.1 times | Met |
| Eight streams, Gbit/s | 6.6, 9.5 | 21.3, 21.6 | 0.25; 5.8 times wireguard-go | Missed: a third, and 6 |
| One stream, Gbit/s | 7.2, 10.3 | 5.5, 5.8 | | Slower than before |

With 1,000 peer hosts, 1, 2, 4 and 8 lanes relayed 78, 163, 416 and 815 thousand packets a second (one run). One core does under half of what it did, since each pair of tasks now has
numbers and echoes, and in that benchmark most pairs are new and none answers. 200 light hosts took 18 to 22 s of processor time, against 19.

## What a packet costs

The runs below had 24 of the 32 cores, with builds and tests on the rest. The machine's speed drifted by 40% within the hour, so only runs made side by side compare.

With no drain at all, `busy-rack` took 218 s of CPU in 10 s and broke the 2 s promise. No function had over 6% of the profile. A pointer chase showed why: 8 MB is
already out of every cache, at 175 ns a line, and after a sleep of 1 ms so is 512 KB. A round costs 75 to 150 µs of cold code, and a message 17 to 22 µs at each end, of which the cipher is 1.5.

| Seen | Cause | Cure |
|---|---|---|
| Sends were 38% of a busy host, and its hottest lane needed a whole core | With a channel for each bucket, nearly every packet was a send | Streams' packets are pooled by host, both ways, through mailboxes. Sends fell to 23%. Pooling only what comes in made things worse. |
| Page faults were 19% of a cold start | A new segment was read before it was written, so each page cost a shootdown | It is written first |
| All workers stood still together | Guessed: the holder of the harness's journal lock lost its core | No lock. With the last row and stretched rounds, the floor fell from 1.5 s to 15 to 30 ms after the first half second. |
| Pauses of 30 to 50 ms | Collections of small heaps | Hosts use `heap.Govern` |
| Lookups, timers and windows waited for memory | Pointers | `flat.Map` and smaller steps: 8% of the CPU, in one pair of runs |
| A full machine woke more often and started more threads | Trials of rounds fail when traffic comes in lumps | Rounds stretch with the wait for a core |
| Beside busy loops, rounds stayed at 16 ms | A longer round is preempted more | The wait is scaled to a usual step, and the stretch is 8 ms at most. It still adds delay there, and relieves nobody. |
| On six cores, one turn took 780 ms and read 80 packets | Overdue timers queued megabytes | A task's timers queue 8 segments a turn |
| A source went from 4 workers to 15 in a drain | Waits for control counted as load | They do not. At 40,000 messages a second, 81 ms became 13, in one pair of runs. |
| One TCP stream reached 4.3 Gbit/s with a second thread to seal | The receiver's lane was the limit | A partner lane opens: 6.8, against 7.4 for 686155f |
| A test's exchange stopped, once in about 800 runs | Unmuting an epoll that is still on its parent's ready list signals nobody | The worker looks again |

A mailbox of 16 MiB was no better than one of 4. Huge pages were no help either: a fresh one takes 8 ms to fault in here. Prefetching a batch's state was not built, since the loads that it
could overlap were 13% of the profile.

| Messages a second on each drained host | Worst group's p99, ms | Drain, s | The 2 s promise |
|---|---|---|---|
| 40,000 | 13 and 18; before the last cure of stops, 47 and 81 | 0.5 to 0.7 | Held |
| 80,000 | 96, before that cure | 0.9 | Held |
| 140,000 | 172; before it, 1,160 | 0.9; 1.8 | Held |
| 150,000, with 48 hosts | 426; before it, 119, 153 and 696 | 0.7 to 1.6 | Held |
| 200,000 | 1,890; before it, 91 once and 1,300 to 4,150 five times | 1.3 to 3.9 | Held in one run of seven |

**Why `busy-rack` was still missed.** After the drain every host talks to every other, pooling gains little, and the fleet needs 23 of the 24 cores. The hottest task needs over half a core, and
the kernel gives its thread less. On six cores 39 and 53 of 100 moves commit, and nothing is lost. The load has queued megabytes in each task by then, and one thread with a twelfth of the machine saves them all.

**`hogged-rack`** gave 170 to 410 ms here, and 600 ms at `9569f46`. The kernel kept the agents together: three cores ran no loop at all, while six gave the loops about 90% or more. `bulk-rack` gave 38 and 78 ms.

**A task with 9,600 senders** still falls behind at 28,800 messages a second on a host with one core. Over half of that core runs its receivers' kernel, since they share the machine: 41% wakes them, and 5% is their steering program.

## The drain of a busy host

These runs had a faster machine, on which `busy-rack` already kept its promises, with a p99 of 19 to 60 ms. Its speed still drifted by half. Most runs were cut to 4 s, on 24 cores, or had one
source at 170,000 messages a second on a machine of 8 cores. Each source logged its workers' time every 20 ms, and each step of each move.

**The roofline.** A message is 2.2 packets, and costs 25 µs in all, or 11 µs for each packet. Once every host talks to every other, a datagram holds about one packet, and the profile is roughly:

| Kernel: send and loopback | Receive | Polling and switching | Streams | Routes | Cipher | The load's own | The rest |
|---|---|---|---|---|---|---|---|
| 32% | 7% | 8% | 12% | 9% | 5% | 6% | 21% |

So a stack that cost nothing would only halve it. No function has 2% of the user's half, which is cache misses. A peer's round cost 80 µs, and each packet in it 6 more. So the
count of rounds was the one large thing left to cut.

| Seen | Cause | Cure | By itself |
|---|---|---|---|
| For 100 ms after a drain began, the source's workers were on a core for a third of their time, and megabytes queued | Its 50 moves began within 20 ms. Control held the lanes for up to half the time, just as every peer had news to take. | 8 ms between one source's starts | Median p99 of twelve runs: 30 ms became 8. On 24 cores 43, 36 and 22 became 12, 23 and 10. The drain takes 0.25 s longer. |
| The hottest task was frozen for 15 ms, with 670 KiB | Each of its streams kept the last echo until the peer's next message acknowledged it | It asks for acknowledgements first | 100 to 240 KiB. With spaced starts, a median of 8 ms against 14. Before that, nothing that showed through the noise. |
| Peers took two thirds of the CPU | A round each millisecond, for 6 packets | A lone worker's rounds last 2 ms, from 8,000 packets a second | Hosts' CPU 60 s became 51 (means of four). The median stall is now 6 ms, which is those rounds. |
| On six cores, every task carried 3 to 18 MB | Timers kept queueing what the lane could not send | Backed-up tasks' timers wait on an overloaded lane | 0.2 to 1 MB for most. With 6 s of load, the drain took 4.1 to 5.1 s against 6.6, and memory 170 MiB against 360 to 510. |

| Tried and dropped | |
|---|---|
| Spinning for 1 ms on the lanes' lock, since goroutines that sleep on it come back on other threads | With moves close together, 24 to 48 ms against 27 to 91. With them spaced, no gain in 15 pairs of runs. |
| Fewer workers, at higher loads | Worse: 47 to 120 ms against 24 to 48. A source's share of a full machine is its count of threads. |
| No stretching of rounds | On eight cores the drain ended up to 1.8 s later, and `hogged-rack` gave 69, 17 and 17 ms against 39, 8 and 11. |
| Stretching by the square of the wait, up to 24 ms | An overloaded drain ended 0.7 s sooner, but `hogged-rack` gave 35, 85 and 30 ms. |
| Sixteen freezes at once on a starved source | No sooner, and freezes of up to 3 s |
| A mailbox of 1 MiB | No sooner, and three times the drops |

| At `171f1cc`, full length unless cut | Worst group's p99, ms | Drain, s |
|---|---|---|
| `busy-rack` on 24 cores, in a slow hour | 26, 11, 59, 14, 24. With no drain, 44 in one run. | 0.67 to 0.79 |
| At 250,000 and 300,000 messages a second, cut to 6 s | 37, 29, 104; 70, 34 | 0.68 to 1.18 |
| On 8 machines, at 40,000 | 63, 13, 14 | 0.72 |
| At 60,000 and 80,000, one run each | 531, with 4,112 retransmissions; 37 | 0.73; 0.78 |
| At 200,000, which their tunnels do not carry | 10,334, and the promise broke | 94 of 100 moves committed in 12 s, and 21 tries were aborted |

So a full link still starves a drain. Streams do not yield to a handoff on a queue that the host cannot see.

**On six cores the drain still misses its 5 s.** All 100 moves commit and nothing is lost, in under 300 MiB. But with the full 10 s of load it takes 5.5 to 11 s, and in the slowest run 16 moves were unfinished. The two
sources get a quarter of the machine, and control a fifth of that. Each step of a transfer waits 10 to 30 ms for a core at each end, so states pass at about 5 MB/s. The hottest task, which would relieve its host most, moves in its
turn like any other, and has 11 to 17 MB by then. The store does not know which that is. Having the source choose the order is the next thing to try.

## What a light host pays

`rack-drain`'s hosts use more CPU than 686155f's. Runs in turn differed by more than the effect, so three fleets of a third of the size ran side by side on the same cores, one of them always 686155f.

| | Hosts' CPU against 686155f |
|---|---|
| With lanes | +12%, +13% |
| With or without `heap.Govern`, without source ports, or without short slices | +12% each |
| Without rounds | +15% |
| On the plain socket that routers use | +4%, +5% |

The context switches were as many. So 8% is the path of one wake-up: three nested epolls, the steering program, and the worker's own cold state. The other 4% is packet numbers and derived keys. At full size, on a busy machine, the gap was 20 to 30%.
One core's hosts could use the plain socket, but would lose control's priority and the rounds, and no real host would gain. Huge pages for the heap gained nothing, and neither did Go's own pace of collection.
Its stalls stay near 5 ms against 2. Starting its moves over 1.2 s, as 686155f does, gave 4, 10 and 17 ms, against 30, 6 and 5 over 750 ms, so the spread stays. Nor did rounds from 14,000 packets a second, or no stretching, show through the noise.
One wake-up in seven is for a bare acknowledgement. A socket for those that wakes nobody might win the difference back, and was not built.

**Datagrams counted as `malformed`.** One or two had been seen in some runs of `busy-rack`. Over 100 further runs, half of them overloaded, counted none, and a reading of the mailboxes, the padding and the segmenting found no way to make one.
The cause is unknown. A node now logs the length, or the sender of a message that it cannot read.

At 4d14797, on 32 quiet cores, five runs of `busy-rack` gave 14, 30, 21, 27 and 15 ms, and each drained in 0.7 s.
