# The last milliseconds of a drain

## The problem

With no packet lost, `rack-drain.yaml` had a median worst group of 5 ms, but one run in five had 17 to 22 ms, and a
slower machine gave 19 and 60 ms. The worst group is `rapid`: 20 streams, each counting the slowest of 800 messages.
Nobody knew where those outliers came from.

## Finding out

The report's steps showed that it was not the move. A task is frozen for 0.4 ms, and the slow messages were due
hundreds of milliseconds after its commit.

So we recorded every `sched_waking` and `sched_switch` with `perf` through ten drains on a 32-core EPYC virtual machine.
For each host that waited over 3 ms for a core, we listed what had that core meanwhile.

| Cause | Evidence | Ours to fix? |
|---|---|---|
| The hypervisor stops one virtual CPU for 3 to 17 ms | In each run the long slices are on the same CPU, whichever process has it. Their number follows the stolen time. | No. A host that is running, queued or has its timer there must wait. |
| Run queues | Hosts wake 200,000 times a second, for 55 µs each. 55% of that is the kernel, and 34% only switching and waking. | Yes, by waking less |
| Hosts that clump on one CPU | On a short machine, some 30 of the drained hosts queue on one core for 50 to 80 ms while ten cores idle. | Only by leaving headroom |
| Killed hosts | Tearing down each process takes over 2 ms, and up to 10 ms when several meet. A real machine that is switched off takes nothing from the others. | In the harness |

Stolen time varied a hundredfold between runs, and hid every difference on 32 cores. The same drain on 16 of the cores
sits at the knee, where 10% of CPU is a factor of two or more in the stall. Options were judged there.

## Options

A 7-second copy of the scenario, with variants interleaved. CPU is the hosts' seconds on 32 cores, as the median of six
runs. Stalls are the worst group's p99 on 16 cores, in ms.

| Option | CPU | Stall | |
|---|---|---|---|
| As released | 77 | | |
| A reply after 200 ms of quiet is acknowledged at once | | 59, 114, 230 | The first step |
| Every segment is | 64 | 24, 28, 169 | One timer less, and the peer is woken while it is warm |
| And bulletins go to a second socket, which wakes nobody and is read before each send | 3 less | 12, 15, 47 | Not kept |
| And so do bare acknowledgements | 54 | 9, 17, 32 | Not kept |
| Scheduler slices of 0.3 ms, so that a host preempts others | no change | 6, 31, 1,264 | Dropped |
| Huge pages | 2 less | not run | Dropped |

The second socket was a prototype on `SO_REUSEPORT` with a filter. For bulletins, a longer lap saves most of the same
wake-ups with no new code. For acknowledgements it needs a new datagram type, and reading them late would inflate the
round trip that sets the retransmission timer. Its 15% of CPU did not pay for that.

A second sitting came after hosts had begun to [subscribe](../docs/reference/protocols.md#bulletins), and routers and replicas to use less CPU:

| Option | Stall on 16 cores | |
|---|---|---|
| Acknowledge at once after 200 ms of quiet; laps of 20 ms | 14, 21, 33 | |
| After 40 ms; laps of 20 ms | 6, 11, 13 | |
| After 40 ms; laps of 60 ms | 7, 9, 10, 11, 12, 12 | **Kept** |
| After 40 ms; laps of 120 ms | 7, 9, 14, 27, 33, 58 | |
| Always; laps of 120 ms | 7, 11, 79 | |
| After 40 ms; laps of 120 ms; each host waits on an epoll instance of its own, as routers do | 15, 22, 77 | 5% more CPU |

A third sitting tried the harness. The machine was slower in its first round.

| Option | Stall on 16 cores | On 32 | |
|---|---|---|---|
| Neither | 10, 23, 142 | 4, 6, 7 | |
| Killed hosts are torn down at idle priority | 10, 19, 68 | 3, 5, 10 | Kept, for the trace's evidence; these runs cannot tell |
| And each host is pinned to 4 cores | 14, 16, 18 | 3, 5, 12 | Dropped |
| And to 8 | 8, 21, 26 | 3, 4, 5 | Dropped: no clear gain, and 6% more CPU |

## Doing less in a drain

A later count of CPU by role showed that a drain more than doubles the machine's load. At 480 hosts it added 1.8 cores on
the replicas, 1.2 on the routers and 1.8 on the hosts. Counting the messages over 1 ms in each 50 ms, which is far steadier
than a p99, showed three peaks: the drain's first 50 ms, the kill of sixty hosts, and each second at which the `new` streams all close.
The floor has that last one too.

| Change | Effect | |
|---|---|---|
| Commits wait for the drain's next group of starts | 182 entries in the log where there were 363; the store's CPU 3.7 to 3.0 s | Kept |
| A paced router steps every 4 ms, not every 1 | Routers' CPU 2.5 to 1.8 s | Kept |
| The harness tears down hosts that stay dead one at a time | The peak at the kill goes | Kept. It changes the benchmark, not the product. |
| A reply's acknowledgement waits for the task's next timer | 11% fewer packets; 6% less of the hosts' CPU | Kept |
| Hosts ask for slices of 0.2 ms | Beside busy loops, a p99 of 4.0 to 4.3 ms against 5.3 to 6.4 | Kept |
| No running ahead after a lull | The first peak goes: 73 to 99 messages, down to 4 to 12 | Dropped: bursts of single moves would wait two laps |
| A drain's first 24 starts go one to a round | With the short slices, the first peak goes from 45 to 10, beside 30 elsewhere. The median p99 of ten runs was 4.9 ms against 3.6. | Dropped |
| Laps of 120 ms | No difference | Dropped |
| Groups of starts every 10 ms, or every 2 | 565 slow messages against 170; no difference | Dropped |
| A second socket for sending, so that the poller never waits for room to write | No difference | Dropped |

They add up. On 16 cores the median run had about 585 messages over 1 ms before. With the store's, the router's and the
harness's changes, and no running ahead, it had 445; with the acknowledgements 360; and with the slices 170. On 32 cores of a busier hypervisor, twelve runs of each gave a
worst group's p99 of 7.0 ms (2.1 to 26.1) before, 4.5 (2.5 to 12.7) with that first set, and 3.7 (2.2 to 10.2) with it and the slices.

On fresh seeds of the whole scenario the gain was smaller. In two sets of ten on a busy machine, the pooled p99 went from 7.4 to 4.9 ms and from 8.0 to 5.4, but
the median run only in the second, and the slower groups' medians rose from 1.9 to 2.2 ms there. On a quiet machine both builds are at the floor of 1 ms.

Acknowledgements that are read late had been turned down above because they inflate the round trip. Here one that has waited says so, in
a bit that older hosts already ignore, and the sender takes it only as bounds.

## Wrong guesses

- **The collector.** Turning it off had changed nothing, and the trace agrees.
- **That 60 ms laps were worse.** Two earlier runs said so, on 32 cores, where stolen time decides. Laps of 120 ms
  really are worse, and we did not find out why.
- **That short slices must help.** A task that has run over its share stays queued on its core when it sleeps, so it
  is not placed anew when it wakes. That is our reading of the clumps, and short slices would deepen it. It was not proved.
- **And then that they could not.** That verdict came from a machine at its knee. With headroom they halve the slow messages.
  Under overload they are still mixed: `double-move.yaml` on 5 cores was worse once and better once.
