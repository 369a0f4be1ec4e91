# One owner for each packet

## The problem

Four rounds had tuned the path's retries, and a busy host still collapsed. Five layers repeated a packet: the transport, repairs, retries,
routers' copies and `tcpstate`. The last of them cancelled TCP's backoff, outside every budget. One move of a server with 2,000 connections
stalled it for 40 s. After a surge of 3 s, goodput stayed at a tenth.

## The rig

One agent has a fifth of a core, by a CPU quota, and 16 other hosts call its 50 tasks over 5,000 streams. A surge adds 5,000 more for 3 s.
In the hot task's runs every agent has that quota, and one server with 2,000 connections moves with a freeze of 500 ms.
"Longest" is the judge's longest delay, in seconds.

Most runs had four cores of a busy Xeon virtual machine, with under 2 s stolen. **Its capacity varied with its other load,** from about 3,500 TCP
requests a second to over 5,500. Percentages are of 3,500, so in a quiet minute a load was lighter than its label. Each cell is one run.

## What each step gained

Each row adds to the one above. The rates were 2,800 a second for the hot task and the pause of 1 s. The surge went from 1,750 to 10,500.

| Kernel TCP | Hot task: longest; resumed after | Pause: longest | Surge: goodput; longest |
|---|---|---|---|
| Release 0.6's path, at rates of 2,750, 4,400 and 11,000 | 39.8; 39.3 | 15.3, unfinished | 552; 23, unfinished |
| 1. Repeats end at the origin. The lane knows its lag. Devices are read as fast as they are written. | 3.9; 1.6 | 4.9 | 2,081; 23 |
| 2. Acknowledgements ask for no echo. Receive queues of 32 MiB, for this row only. | 3.0; 1.4 | 2.3 | 1,971; 29 |
| 3. Acknowledgements go first. No copy follows a packet in a late host's queue. | 1.5; 1.2 | 2.3 | 2,904; 27 |
| 4. While sockets lag, reading goes before delivering | | 5.0 | 3,126; 6.6 |
| 5. A jam no longer stops probes, and reading gets three quarters of each cycle | 0.8; 0.6 | 1.3 | 4,438; 3.9 |

Row 5 ran in a quiet minute. The parts of one row were not measured apart.

**Row 1 ends the lasting collapse, but leaves a slow host half as efficient.** Its own kernels then time out on each reply, since the acknowledgement
waits behind new requests. Those repeats end at the origin, but reading them from the device still cost, by our estimate, 30 of 110 µs a request. A deeper queue made that worse.
So the lane reads on, delivers acknowledgements at once, and keeps data in a queue of its own (`path/intake.go`). That needs nothing of the senders, however many they are.

### Streams

The simulation now has a `processor`, which charges for each packet and has a socket of 1,500 datagrams. Its host carries 1,000 messages a second.

| Simulated; longest, s | Pause of 1 s at 80% | Surge of 3 times |
|---|---|---|
| Release 0.6's path | Over 7, and growing | 9.6 |
| Rows 1 to 5 | 3.1 | 9.4 |
| And the path sends again what a late host has dropped | 5.2 | 12.0 |
| The same, with a socket of 12,000 | 2.6 | 5.5 |
| The small socket. Streams' repeats end at the origin, and pairs take turns to probe a silent host. | 2.0 | 9.8 |
| And small messages share a segment under any congestion | 1.9 | 6.3 |
| **Only behind a long queue, and retries take turns too** | 1.5 | 7.2 |

| On the rig; longest, s | Streams, pause at 12,000 | Streams, surge to 30,000 | TCP, pause |
|---|---|---|---|
| Receive queues of 4 MiB | 5.4 | 9.3 | 1.4 |
| 32 MiB | 1.1 | 3.7 | 0.8 |
| **16 MiB, on hosts of Go tasks only** | 0.8 | | |

"Try deep receive queues on every host" has the second row. We expect a UDP flood to fill such a queue and delay its neighbours, and did not measure that.

## Against 0.6

03d60170 and builds from before the last two cures in [What failed](#what-failed) ran in turn, three times each, on an otherwise idle AMD EPYC virtual machine of 32 cores. Five rigs ran at once.
The rates are those at which a quiet Xeon is half loaded. **This machine's capacity was not measured.** For TCP it seems to be about 3,000 a second,
so the base load of 2,750 nearly filled it, and backlogs could hardly clear. The new build's first run lost up to 10 s to the hypervisor.

| Longest, s | 0.6 | Now |
|---|---|---|
| Hot task, 2,750 a second | 12.9; 12.8; 13.0 | 9.7; 5.3; 4.5 |
| Hot task, 4,400 | 16.5; 16.5; 16.6 | 17.2; 13.5; 11.4 |
| TCP, pause at 4,400 | 25; 17; 16, all unfinished | 18; 7.2; 13 |
| TCP, surge to 8,250 | 38; 44; 41, all unfinished | 30; 16; 26 |
| TCP, surge to 16,500 | 21; 33; 21, all unfinished | 32; 37; 43, the last with 4 messages unanswered |
| Streams, pause at 12,000 | 4.2; 5.4; 11.2 | 1.3; 1.2; 1.5 |
| Streams, surge to 22,500 | 13.7; 11.5; 12.6 | 3.7; 3.3; 3.7 |
| Streams, surge to 45,000 | 13.4; 13.6; 13.8 | 8.5; 9.6; 9.6 |

| Goodput, a second | 0.6 | Now |
|---|---|---|
| TCP, in a surge | 329 to 597 | 2,447 to 3,027 |
| TCP, after it | 12 to 157 | 1,477 to 2,462 |
| Streams, in a surge | 10,579 to 16,016 | **7,246 to 9,913** |
| Streams, after it | 12,998 to 22,090 | 15,289 to 24,446 |

| Worst group's p99 stall, ms | 0.6 | Now |
|---|---|---|
| `rack-drain` | 9.6; 7.8; 27.8 | 9.0; 6.3; 5.9 |
| `lossy-streams`, 14 cores | 224; 258; 237 | 86; 193; 293 |
| `lossy-tcp`, 14 cores | 284; 273; 267 | 282; 282; 284 |
| The same, longest | 338; 479; 314 | 780; 431; 483 |
| `lossy-tcp`, 10 cores, `--batch 0`, beside three rigs | 292; 233; 290 | 266; 229; 275 |

Neither build came near the 31 ms that `lossy-tcp` once gave. On the Xeon, the benchmark's batching alone took its quiet p99 from 33 to 256 ms. The last row is unexplained.

### On the Xeon, at the end

These are all the runs of the last few builds, in quiet minutes and in busy ones.

| | Load | Runs |
|---|---|---|
| Hot task resumes, freeze of 500 ms | 50% | 0.29 to 0.40 s |
| | 80% | 0.46 to 1.8 s. The longest delay was 0.8 to 2.9 s. |
| With a freeze of 20 ms | 50%; 80% | 42 and 53 ms; 75 and 138 ms |
| TCP, pause: longest | 80% | 1.0 to 2.5 s |
| TCP, surge from 2,750 to 16,500: longest | | 6.2, 13.4 and 24 s |

The surge goes badly once the socket overflows, since lost acknowledgements bring the host's own timeouts back.

**The path adds no timer to a move.** For redis on a standby, the client's median wait was 9.8 ms, and the last stamp, the thaw, came at 9.8 ms.
With 1,000 connections they were 24.8 and 25.1 ms.

## What failed

| What we did | What showed it | Cure |
|---|---|---|
| A socket counted as behind until a read came up short | A test of the loop. One that had held exactly 32 datagrams lagged for ever. | A socket that is not readable is empty. |
| The intake was served only as packets joined it | A lasting flood would have stopped it. | It has a quarter of each cycle. |
| A repeat was replaced by a copy of the pair's latest packet | With a cut and a dead router, 4 simulated seeds of 16 waited 1.8 s, against 0.6 s. The hole stayed open, so the peer had no reply to find the way back with. | The copy is of the packet that was repeated. |
| The path sent again any packet that a late host had passed | The [model's](retry-storms.md) full link took 9 s to empty, and not 6. Transports repeated those packets too. | It owns for long only what it can tell repeats of. |
| A jammed host was left alone for twice its delay | Packets that a full link had dropped waited 6 s after it had emptied. | 1 s at most. |
| `tcpstate` looked up no socket whose packet the path had | The audit. A restored socket took its peer's outage for its first round trip, and BBR crawled. | Each is looked up once. `tcpstate`'s rounds take about 11% of an overloaded agent's CPU. |
| A device got long turns whenever it had more | nginx with a connection for each request fell from about 14,000 a second to 9,900. | Only after 20 ms. It then gave 12,400 and 13,600, against 11,600 and 11,300 before this work. |

## The signs that stay

The sign of late timers is gone, and so is the rule that nothing is registered in a jam. A host reports its lag only while that lasts,
so a pause leaves no memory. The signs of a full link could not go. Cells are the seconds until the model's link was calm, on five seeds. 13 means never.

| | Drops at 10 ms | Queues 200 ms | Very quiet hosts | One rack's, 1 s |
|---|---|---|---|---|
| Release 0.6's path | 2 to 3 | 4 to 7 | 4 to 7 | 7 to 8 |
| **Now,** with questions that are streams' segments | 3 to 4 | 4 to 5 | 5 to 7 | 7 to 8 |
| An earlier build, which the next rows change | 2 to 4 | 8 to 9 | 8 to 13 | 8 to 9 |
| Without late echoes | 6 to 13 | 8 to 9 | 8 to 13 | 8 to 9 |
| Without late packets | 2 to 5 | 8 to 11 | 13 | 8 to 9 |
| Without a link's jam | 2 to 4 | 8 to 13 | 8 to 13 | 13 |
| Half the patience | 3 to 6 | 9 to 11 | 9 to 13 | 8 to 9 |

So the budgets stay too, and [a second fault](bugs/second-fault-costs-a-second.md) still costs a second.

## Not built

**No window bounds what is in flight to a host.** What bounds it is that a connection adds little while it waits, and that no copy follows a queued packet.

| Design | Why not |
|---|---|
| A window for each pair of tasks | It cannot go below one packet, and the surge has thousands of pairs. It would starve a pair that has thousands of connections. |
| A window for each host | One hot task would hold up its host's other lanes. In a real fleet each sender has about one pair there. |
| Receivers' credits | They need a new format, and do nothing for a paused host. The intake gives receivers the same choice of what to serve. |

These are arguments, and not measurements. A window for each bucket of a host is the next thing to try, for the surge that overflows a socket.
So is a search that asks routers and does not have them forward: retries are most of the copies that a paused host now gets.
