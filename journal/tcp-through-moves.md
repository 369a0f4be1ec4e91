# TCP through moves

A move of a server with real sockets broke connections, and made others wait for seconds. 150 moves under 53 busy
connections and 700 new ones a second broke 293 to 349 of them, in three runs. Redis under CRIU, moved every 0.3 s,
stalled for 14 s. The mover in those runs was as plain as CRIU: it carried the sockets that had descriptors.

## Causes

Each was seen in captures and `TCP_INFO`.

| cause | evidence |
|---|---|
| The device stops before the process does. What the process writes meanwhile is restored as sent. | Dump and restore both showed one segment unacknowledged, which the peer never saw. |
| A restored socket has no round trip. Its probe waits 1 s and its timeout is 3 s (`tcp_init_metrics`). | `rto 208` before, `rto 3000` after. |
| Each restore starts those timers again, so faster moves starve a connection. | The 14 s ended when the moves did. |
| Half-open, unaccepted and closed connections have no descriptor. | Resets after the handshake, and a download cut at 36,960 of 102,400 bytes. |
| A long freeze piles up SYNs, and the listener overflows at the thaw. | 276 to 381 resets with a backlog of 511, and none with 4,096. |

## Cures that were tried

Each run is 40 moves of about 65 ms, with a prototype. Ranges are of three runs.

| cure | broken, CUBIC / BBR | waits on lasting connections | longest stall |
|---|---|---|---|
| None | 36–48 / 47–505 | 49–100 | 18.4 s |
| Route metrics (`rtt`, `rto_min`, `initcwnd`) | 40–42 / 46–57 | 49–53 | 12.3 s |
| Read the device for 2 ms more | 42–64 / 53–78 | 16–22 | 9.7 s |
| Read it throughout the checkpoint | 45–74 / 58–75 | 0–2 | 10.5 s |
| Carry its queue, and send that unchanged | 45–76 / 59–65 | 0–1 | 11.1 s |
| Carry it, and fit it to the restored socket | 37–53 / 51–57 | 0 | 1.04 s |
| That, and replay handshakes | 13–24 / 15–31 | 0 | 111 ms |
| That, and rebuild closed sockets | 0 / 0 | 0 | 132 ms |

Route metrics do not reach a repaired socket's timeout. The two obvious cures meet PAWS: the old socket's clock runs on
after the dump, so its packets make the new socket's look old. Hence the agent asks each restored socket for its
numbers with a stray SYN-ACK, and sends the old data under that answer's header.

The work is the agent's and not the mover's, so that every mover gets it, CRIU included, and since only the agent sees
the packets.

## From the prototype to `internal/task/luggage`

**Keep segments only around a move.** The prototype copied the first 128 unacknowledged segments of every connection
all the time, which cost up to a tenth of iperf3's speed. Now keeping starts when a move is prepared, and lasts 5 s after
it. A segment that was lost earlier would be missed, so preparing waits, for 300 ms at most, until what was in flight is
acknowledged or resent. That is outside the freeze. It usually costs one delayed acknowledgement, 40 ms.

**A connection that the task is opening.** Its restored socket sends a new SYN under another clock, and the kernel
answers a SYN-ACK that echoes the old one with a reset (`tcp_rcv_synsent_state_process`). Resetting the peer's half-open
socket first fails if the peer moves too. So the SYN-ACK's timestamp option is turned into an unknown one. The edit keeps
the packet's sum, so it works on packets whose checksum is unfinished. That was not enough, and the audit saw resets. A server that
gets both SYNs answers the one with the older clock by a bare acknowledgement, which draws the same reset if it overtakes the SYN-ACK.
Every segment is now edited until the handshake ends.

**SYNs at the thaw** are released as the listener's queue has room. With a backlog of 128 and 12 freezes of 1.4 s under
the same load, nothing broke. Dropping repeated SYNs alone had not helped.

**A delayed acknowledgement.** The window probe that ends repair mode looked as if it would carry it. But its sequence
number is one too old, and the peer drops it before reading its acknowledgement (`tcp_validate_incoming`). A peer with
Nagle's algorithm then waited 200 ms. Every socket that has sent anything at either end is now asked for its numbers.

**Abort what cannot be carried.** The prototype skipped it, and the connection broke.

A property test plays both ends of many short connections through random moves and aborts, on real kernels, with the
packets on a wire that the test holds. It found four faults that 1,300 moves under load had not:

| fault | cure |
|---|---|
| An address added without duplicate detection is never tentative, but becomes local only in a work queue. Packets until then are dropped. | Wait for the local route. |
| An unaccepted socket can hold more than its window. With a scale of 10, each acknowledgement rounds the edge up by as much as 1,023 bytes. A replay in large packets stopped 800 bytes short. | Never let the window quite close while refilling. |
| A closed socket had sent a segment before the keeping began, and the peer had dropped it. The rebuilt socket lacked it, and hung for good. | Check that the kept segments cover all that is unacknowledged, or abort. |
| Under BBR a closed socket's next packet came over 200 ms later, and giving up had already destroyed the socket. | Wait up to 10 s. |

## The result

The same load and mover, 500 moves a run, at 8d358ee, on 10 cores of an idle 32-core AMD EPYC machine. A move took 50 to
53 ms at the median, since that mover starts a process and makes a namespace inside the freeze.

| | broken | requests that waited over 100 ms outside a move | longest stall, ms |
|---|---|---|---|
| CUBIC | 0, 0, 0 | 0, 0, 0 | 84, 94, 94 |
| BBR | 0, 0, 0 | 0, 0, 0 | 91, 99, 121 |
| 30% of restores failing | 0, 0, 0 | 0, 0, 1 | 146, 98, 101 |

The one was an upload that waited 100.6 ms, with no timeout at the client. Its cause is not known. With 0.5% of datagrams
lost, one run of 100 moves broke nothing, and stalled for 2.05 s at most.

On a shared machine with a load average of 100 or more, six runs of 300 to 500 moves broke nothing, but from 1 to 3,104
requests waited. Some freezes there lasted a second. Two runs that were starved further did break connections: 12 hung
under the race detector, and 417 were reset in a server that had fallen 8,000 connections behind. [Below](#a-starved-server) is why.

## Emptying a closed socket

The only way to read a closed socket's queue is to acknowledge it, so an agent that died then broke the connection.
Freeing the congestion window with SACK would lose nothing, but cannot get past the 64 KiB window of a peer without
scaling, and small readers are the usual reason for such a queue. So each batch goes to a file before it is
acknowledged, and the next process finishes the job. The source rebuilds the socket at once, and needs nothing at an abort.

## A device that would not go

After an aborted restore, the target took no move for 190 s. The first guess was a route that had been added by hand
minutes before; removing it changed nothing. The cause was a socket in CLOSE_WAIT. A mover gives it its peer's FIN through
a raw socket, the socket keeps that packet's route, and deleting the device waits until the socket has died. The agent now
waits only until the device has left its namespace, and our own mover routes the packet by way of `::1`.

## A starved server

Three copies of that load ran on two cores that other work also wanted, so each agent had a tenth of a core or less, and round trips took 2 to 20 s.
At 9569f46 they had 26, 137 and 50 resets before the load ran out of descriptors, and 294 of 300 moves aborted. The later runs capped the load
at 9,000 open connections, so that it would last. Each cause was read from captures and in the source of Linux 6.12.

| Seen | Cause | Cure |
|---|---|---|
| A reset 7 s after the handshake | Once half a backlog is half open, `reqsk_timer_handler` drops requests after two repeats. The gate counted a handshake for 200 ms, and gave up after 1 s. | Handshakes take a third of the backlog, and count until they end or their peer is silent. Exactly half still gave 47 resets. |
| A closed connection reset in mid-reply, and `too many orphaned sockets` | Each move left its sockets behind in a dead namespace for minutes: 120,000 of them. The limit is the machine's. | The copy that leaves gets `tcp_orphan_retries=1`. |
| "Hung" | Timeouts of 12 to 70 s, against the load's patience of 5 s. A restored socket also dropped resent data, as the next section tells. | |
| "Did not see it open" | Past 32 MiB the agent forgot connections. So it did on a late FIN or reset of an earlier connection between the same ports. | Near a move it refuses packets instead. It checks whose a packet is. |
| "Has not kept" | The device overflowed all the time, and TCP counts those packets as sent. Repeats that left after their acknowledgement also stayed kept. | The device's queue grows eightfold, and the move waits up to 20 s outside the freeze. |

Two cures failed.

| Tried | Result |
|---|---|
| No queueing discipline, so that TCP hears of a full device and counts nothing as sent | 1,632 resets in one run. When the repeat of a SYN-ACK fails locally, the kernel drops the request. |
| At most 64 SYN-ACKs waiting in the device | The device still overflowed, and `connect` timed out at the gate. It was removed in the commit after the one that added the longer queue. |

With all that, nine copies of two minutes or more had no reset in six, and 1, 2 and over 160 in the others. Those that were captured had lost every
acknowledgement of their handshake for the 63 s that the kernel waits, with 250 processes wanting 8 cores. Holes from before the queue grew mend at one round trip each, so a move
could take 100 s and several tries, which is more than a drain gives it.

## Timers after an outage

The audit had capped TCP's back-off at 1 s, and still 3 runs of 36 passed 2 s. Without the cap, the same three seeds had 179 to 726 late
messages each, and the slowest took 8.2 s.

The first idea was to give a restored socket its round trip by an acknowledgement with an old echo. `tcp_ack_update_rtt` takes a sample
only when data is acknowledged, so that does nothing. A dummy byte works, but inside the freeze and only for our own mover. The
kernel's cache of round trips is cleared by any socket that closes without one. Capping every namespace's back-off needs Linux 6.15, and shortens
the life of its connections from 15 minutes to 4. So the agent resends what it has kept. After its own restart it has nothing, and sends
the socket "no route" errors, each of which undoes one doubling (`tcp_ld_RTO_revert`).

That alone held in one run of six. A trace of every segment showed the rest:

| Seen | Cause |
|---|---|
| The peer dropped the second of two resent packets. | Each had its own clock, and the second's was older. |
| A restored peer dropped them all. | It takes no acknowledgement older than it has itself had acknowledged, which is nothing (`tcp_ack`). They now go under the socket's latest header. |
| A socket ignored the errors. | A few bytes had been acknowledged first, which clears its count of tries but not its timer. It now hears the errors first. |
| Some of many SYNs were resent only once. | Resending one dropped the kept copy, once the peer had been heard again. |
| Nothing was resent. | The path had found no silence. A socket that repeats a segment now starts the keeping too. |

## A restored socket's first timeout

One wait was left: a restored socket sent its first data while its own agent was down. The agent had no copy, and "no route" wakes only a socket
that has timed out, which this one does after 4 s. On quiet machines, 1 of 16 [audits of repeated outages](audit.md#repeated-outages) was late.

| Option | Verdict |
|---|---|
| The route's `rtt`, locked | Still 3 s, and now we know why. It reaches a socket only through the kernel's cache of round trips, and since Linux 6.7, and in stable kernels before it, `tcp_init_metrics` makes no entry there. |
| `tcp_rto_max_ms` or `TCP_RTO_MAX_MS` | It holds for the socket's life, and a listener's children inherit it. With a cap of 1 s, 15 tries end a connection after 14 s. |
| `TCP_RTO_MIN_US`, `tcp_syn_linear_timeouts` | Neither touches the fallback of 3 s. |
| A dummy byte, acknowledged by a forged packet | It gives a true sample, but for each socket, inside the freeze, and in every mover. |
| A forged SACK | The oldest segment cannot be selectively acknowledged, and that is the one that is needed. |
| **Fill the cache** | An entry is made when a connection ends in good order, and a repaired `connect` reads it. So the target's agent plays the peer's side of an empty connection, once for each peer. That takes 30 to 80 µs, before the freeze unless the mover attaches its namespace only then. |

A socket that closes without a round trip clears its entry, but the entry is needed only until the restore.

**That alone made it far worse.** The first timeout was 200 ms as planned, the tests passed, and so did the seed that had failed. But about half of the audits were now late.
`TCP_INFO` of each stalled socket showed a pacing rate of 1 to 2 KB/s. BBR sets that from the first round trip and the congestion window. The socket had timed out, so its window
was 1, and its first round trip was the whole outage. The timeout of 3 s had hidden this, because the audit's outages last 3.5 s. A longer one would have shown it.

| Build, each with the ones above | Audits that were late | Slowest, s |
|---|---|---|
| The cache is filled | 25 of 48 | 6.4 |
| Resends join small segments, and for now leave out the last. Ten small ones had not covered the socket's first, so the SACK of the last gave the sample. | 4 of 24 | 5.5 |
| The first acknowledgement after a stall goes ahead with an echo of the present. | 2 of 24 | 3.8 |
| SACKs are hidden until then, and resends start at the oldest byte. Kept segments are in the order of their ends, so the socket's own long repeat had been taken for a later one. | **0 of 48** | **1.09** |

Up to two audits ran at a time on each of 24 machines of 4 or 8 cores. At 509113f four more held, and so did four whole audits. The forged first round trip is about 1 ms. On a path whose real one is over 200 ms, a moved connection would resend once without need.

## Single waits over 100 ms

Captures of five such requests showed no timer and no loss. Each was an upload of 256 KiB under BBR.

| Kind | Cause |
|---|---|
| A lasting connection | BBR probes its round trip every 10 s, with 4 packets in flight for 200 ms. At 2 ms a round trip, 210 packets then take 105 ms, whether or not a move is near. |
| A new one, just after a thaw | It takes six round trips or more, and those took 6 to 16 ms while the piled-up requests were served. |

Neither is cured. Side by side on a busy machine, where a move took 82 ms, 450 moves under BBR had 18 such waits at 9569f46, and 1 and 3 after these changes.
With 500 moves, CUBIC had none, BBR 2 and 9, and BBR with aborts 5. No connection broke.

Those machines were shared. With a machine of 8 cores to itself every run passed, before the cure of the first timeout as after it, so the rig's 100 ms measures a busy machine too.

| Build | CUBIC | BBR | With aborts | Longest wait outside a move, ms |
|---|---|---|---|---|
| 1bfcab7 | | 2 of 2 | 2 of 2 | 43 to 52 |
| With the cache filled | | 8 of 8 | 4 of 4 | 42 to 57 |
| With the rest of that cure | 3 of 3 | 3 of 3 | 5 of 5 | 44 to 64 |

Where they were listed, nearly all waits over 45 ms were of the second kind, with nothing resent. The client's kernel still counts up to 7 timeouts in some runs with aborts. The two with most had moves of over 200 ms.

Eight runs on four cores of a busy machine were read call by call, and three passed. Of the five longest waits of each, two had a packet resent, and the usual one was of the second kind, with round trips of 5 to 50 ms while the thaw's backlog cleared.
So what is left is mostly the time to serve that backlog.

Delivering the held SYNs ahead of the rest was tried, so that new connections would start their round trips first. With a limit of 50 ms, on four cores that other work shared unevenly, its three runs had longest waits of 848, 557 and 88 ms, against 1,277 and 923 ms without; a third run without gave no result.
The other work explains those as well as the change does, and every run failed, so it was dropped. The unchanged code passed at 100 ms when nothing else was started on those cores, with a longest wait of 93 ms. Beside six busy loops it had 18,932 such waits, and no connection broke.

## A connect while the task's own agent is down

The device has no reader, so nobody has the SYN, and Linux's next try can be seconds after the agent is back (`connect-outwaits-its-agent`). These were weighed, and none was built.

| Option | Verdict |
|---|---|
| An ICMP error, as for other sockets | It must quote the first sequence number, which nothing shows, and it would fail the `connect`. |
| A stray acknowledgement | It brings the timer forward only before the first repeat. |
| Reading that number in repair mode, to forge the SYN | The program is running. A read in that moment fails, and a kill of the agent leaves the socket in repair mode. |
| `tcp_syn_linear_timeouts`, raised to cover a `connect`'s life | It is added to `TCP_SYNCNT`, so a program that asks to fail in seconds would wait two minutes. It needs Linux 6.5. |
| Another process that keeps the device open | It would cure this. Containers have no such process, so it is a new part. |

## What is still weak

- A task cannot move while a closed socket has data in flight that the agent never saw. No forged packet makes a socket resend its last
  segment before its first timeout, so the move waits for the peer.
- A target's device can overflow while more than 4,096 busy sockets are restored. They then wait for their timers.
- Emptying goes at the slowest socket's pacing rate, inside the freeze.
- A listener's clock cannot be steered, so replayed connections lose their timestamps.
- Of a receiver's out-of-order queue, [the agents carry](bugs/moved-socket-reneges.md) only what arrived since the preparation. The socket reneges on the rest.
