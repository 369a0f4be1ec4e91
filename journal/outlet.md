# Peers take turns at a lane that is behind

## The problem

Four drains of 3,000 containers all broke the promise of 2 s. In three, one client's machine had lost part of its CPU, and its agent
[collapsed](bugs/starved-client-stays-collapsed.md). [The design for overload](one-owner.md) assumed a server, whose incoming data is new work.
A caller's agent did the wrong thing with it: it sent new requests, one datagram each, and kept their replies waiting.

A healthy caller's agent spent 98 µs on a request, and 55% of that on 2.1 sends of 26 µs each. It was within 1.4 times the least that those
system calls need, so only the number of sends could be cut. Packets are steered by their task, so 1,100 peers hardly ever share one.

**The aim was that each request costs less as the backlog grows.** An agent with that property cannot collapse, and can beat a perfect queue.

## The rig

One container exchanges 200 bytes each way with 1,100 others on 60 hosts, at random times (`tests/faults/testdata/collapse-rig.sh`). Its agent has half a core,
and the load is 70% of what 0.7 carries on that. For 10 s the quota is cut. The container is the caller, the server, or a proxy that passes each request on.
The other hosts run 0.7.

All ran on four virtual cores of a shared machine, whose speed varied by a factor of two. **Each figure is one run.** Under 0.35 of a core was stolen, unless a table says otherwise.

## The first study: a caller with its CPU halved

Cells are the longest delay in seconds, and the percentage of the load that was answered meanwhile. A perfect queue gives 2.9 and 71.

| | 3,100 a second | 3,600 | 5,400 | 8,200, on a whole core |
|---|---|---|---|---|
| 0.7 | 17; 30 | 15; 26 | 21; 18 | 23; 22 |
| Replies skip the intake | 12; 39 | 20; 32 | 21; 26 | |
| Sockets go before devices, with no intake | 16; 45 | 18; 42 | 20; 26 | |
| At most 256 packets in flight | 10; 55 | 18; 33 | 18; 19 | |
| Senders back off | | 19; 24 | | |
| A socket of 32 MiB | 5.0; 64 | 10; 32 | 13; 23 | |
| Pooling by host | 0.1; 100 | 6.4; 54 | 23; 18 | |
| An outlet that joins nothing | 0.3; 99 | 0.5; 97 | 1.1; 97 | |
| An outlet | 0.9; 99 | 0.7; 98 | 0.7; 98 | 0.3; 100 |
| An outlet, and pooling | 0.1; 100 | 0.1; 100 | 0.2; 100 | 0.1; 100 |

Priority and a window fail because requests and acknowledgements share the device's one queue. Leaving requests there leaves acknowledgements too.

That outlet guessed the caller by its higher port. Without the guess, it took a starved server from 2.2 s to 5.0, and serving the older of the two queues gave 6.0.

More threads gain nothing under a quota. When all threads were instead stopped for most of each 10 ms, hiring helpers took 1.1 s to 0.8 with 40% left,
and 19 to 9.9 with 20%. The outlet gave 0.2 and 1.9, so threads were not built.

## The design

- **The outlet** (`path/outlet.go`) keeps a task's small TCP segments, once its lane is 50 ms behind the device or the socket. The device is then read dry.
  The outlet is served when the input is done, and for a quarter of each 32 ms regardless. Each task has its own, and a lane's outlets take turns.
- **A turn belongs to a peer.** The oldest segment brings along the rest of its peer's, and all the receipts that the peer is owed, in one send.
  Consecutive segments of a connection are joined, and a repeat is joined with its original (`wire/join.go`).
- **The intake serves by peer too,** and joins in the same way. It now begins at 50 ms and not 100, and gateways have one.
- **Nobody is classed as a caller or a server.** What a task sends to a peer within 32 ms of that peer's turn in the intake skips the outlet.
  So a prompt reply does not wait a second time.

The study proposed to know the caller by its SYN. That was not built. A move would have to carry the fact, a restarted agent would lack it, and the end that
opens a connection need not be the one that asks.

The way is chosen when a segment leaves, so it follows a peer that has moved. A freeze first empties the task's outlet, and a task that has ended still sends what waits.
A segment that skips the outlet first pushes out what its connection has there. A lane's outlets hold 16 MiB, beyond which the oldest segments leave early.

This replaces the rule that a device which is behind is read twice for each TCP packet that it was given. Datagrams keep that rule.

## The options, measured

The commit "Try an outlet and turns for peers, behind switches" has these. Its outlet began at 8 ms behind a device, or 16 ms behind a socket. Cells are the longest delay in seconds.

| CPU halved | Caller | Server | Proxy |
|---|---|---|---|
| 0.7 | 14.4 | 6.3 | 7.4 |
| An outlet, and no intake | | 7.5 | |
| An outlet, and an intake by peer from 100 ms | 0.3 | 1.3 | 2.6 |
| The same, but a socket's lag starts no outlet | | 1.3 | |
| The intake from 16 ms | 0.6 | 0.4 | 2.0 |
| **Both from 50 ms** | 0.6 | 0.7 | 4.1 |

The first idea, that one outlet with input first might replace the intake, was wrong: the server's socket overflowed. The last proxy had 2,433 requests a second, and the others 2,072.

A starved gateway, with the thresholds of 8 and 16 ms:

| CPU halved | Outsiders call tasks, by IPv6 | Tasks call an outsider, by IPv4 |
|---|---|---|
| 0.7 | 6.7, with 0.7 of a core stolen | 3.3; mean 0.55 |
| An outlet | 1.6 | 2.8; mean 0.41 |
| **An outlet and an intake** | 0.9 | 3.3; mean 0.27 |

### What a healthy agent pays

These had no quota, and the builds ran in turn. Stolen time was not recorded, and other work shared the machine, so only a large cost shows.

| | 0.7 | From 8 and 16 ms | That, and pooling |
|---|---|---|---|
| One exchange, thousands a second | 2.1; 5.8; 5.9 | 3.9; 6.3; 2.5 | 5.7; 6.8; 4.9 |
| 64 waiting, one peer | 36; 44; 48 | 32; 51; 38 | 42; 56; 35 |
| 1,000 waiting, one peer | 39; 40; 42 | 34; 37; 34 | 31; 36; 36 |
| 128 waiting, all peers | 4.1; 8.6; 10.0 | 7.9; 8.0; 7.9 | 10.6; 12.8; 12.2 |
| One stream, Gbit/s | 2.0; 3.1; 3.5 | 3.2; 3.3; 3.5 | 3.2; 4.4; 3.4 |
| 32 streams | 1.1; 1.6; 2.1 | 2.0; 1.8; 1.9 | 1.6; 2.5; 1.4 |
| Mean delay at 2,000 a second, ms | 2.2; 0.8; 1.0 | 1.1; 1.0; 1.4 | 1.0; 0.8; 1.3 |

The third row lost about an eighth. One peer's packets share sends already, so the queues only copied them. Hence the threshold of 50 ms:

| Thousands a second | 0.7 | From 8 and 16 ms | **From 50 ms** |
|---|---|---|---|
| 1,000 waiting, one peer | 32; 32; 24 | 28; 21; 30 | 38; 33; 42 |
| 128 waiting, all peers | 5.2; 8.3; 4.2 | 7.3; 5.6; 7.6 | 9.0; 4.7; 10.2 |

A service that keeps over 50 ms of work waiting probably still pays that eighth. `rack-drain`, `real-rack` and `lossy-tcp` were not measured.

### Pooling by host was not taken

It sends all of a busy worker's small packets for one host on one channel. That carried 30 to 60% more to many peers, above. But it hardly helps where the outlet is weakest:
with a fifth of the CPU, the longest delay was 9.8 s against 10.0. It reorders a flow each time that it starts or stops, and leaves a pair of hosts one source port.
A design that changes a peer's channel only after a gap in its traffic could keep the gain without the reordering. It was not built.

## The result

| Longest delay, s | Allowed | 0.7 | Now |
|---|---|---|---|
| CPU halved: caller; server; proxy | 4.8 | 14.4; 6.3; 7.4 | 0.6; 0.7; 4.1 |
| CPU cut to a fifth: caller; server | 11.2 | 25, unfinished; not run | 10.0; 9.7 |
| A pause of 3 s: caller; server | 5.0 | 4.2; not run | 4.6; 3.5 |
| 3 s at three times the capacity, and then no load: caller; server | 9.5 | 12.9; 3.5 | 0.5; 2.9 |
| Goodput in those 3 s, as a share of the capacity | 75% | 33%; 138% | 284%; 169% |

What is allowed is 1.5 times a perfect queue's delay, plus 0.5 s. Two earlier runs of the caller's pause took 5.1 s.

On the simulated clock of `TestAStarvedHostDoesNotCollapse`, a caller, a server and a proxy wait 7.1, 3.2 and 4.1 s with no outlet and 0.7's intake, and 0.3 s at most now.

## What is left

- **A hot server's move still misses the 2 s.** It had 2,000 connections at 80%, and a freeze of about 1 s. The last request that was due before the commit was answered 2.3 to 5.0 s after it in four runs,
  against 2.6 and 4.1 s with 0.7, so there is no gain. When the mover shared the agent's quota, it was 2.4 and 2.6 s against 9.1 and 13.8.
  In the one run that was examined, the backlog had gone after 1.6 s, and 31 requests then came in small groups, as if by TCP's timers.
- **At a tenth of a core,** some requests wait for the whole starvation. We suspect windows that timeouts have closed, and did not confirm that.
- **A turn's receipts are not in the host's order of arrival,** as `path/latehosts.go` assumes. In the starved server's run, its peers repaired 8 packets for each 100 requests, against 2 with 0.7.
- **Go streams are unchanged.** They pool by host already. A starved host with many quiet tasks, in the place of one busy one, was not measured.
