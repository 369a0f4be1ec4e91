# After a slow handshake, a segment that dies with a gateway waited five times as long

**Found by** the audit of sockets, in one of four runs of CI with 18% stolen. An outside client's first request took 3.57 s, and three outside servers' first replies were late in the same second.

**How it shows.** We ran that audit on four starved cores, with a gateway killed every few seconds, and captured the outsiders' packets. Most of the fourteen longest waits had one shape, for clients and servers alike:

| Time | Event |
|---|---|
| 0 | The outsider sends its SYN or SYN-ACK. |
| R, which was up to 0.9 s | The answer comes, just after a gateway was killed. The outsider sends its data and a FIN, which are routed to the dead gateway's device. |
| 3R | Its probe repeats only the FIN. The task acknowledges that selectively. |
| 6R | Its timeout sends the data again. |

`gateways-death-after-a-slow-handshake-waits-3-s` does the same with R of 0.6 s. It waited 3.8 s with 0.7, and 5.5 and 4.1 s with two builds of 0.8 on crowded cores. So it is no regression.

**Cause.** Linux takes the handshake for its round trip. It ignores the acknowledgement of its probe, since that comes sooner than any round trip that it has seen. No agent ever had the segment.
A killed gateway's device stayed in the route for 0.01 to 0.8 s on those cores. Hosts turn to the other gateway sooner, and so can complete handshakes meanwhile.
The [guarantees](../../docs/reference/guarantees.md) except this wait. The audit does not, but it calls a late message inconclusive if the machine was starved for 250 ms meanwhile.
So it fails only if a handshake takes over a third of a second with less starvation than that, and ends while a gateway is dying.

**Wrong guess.** That [a gateway had given up a first segment](first-request-outwaits-an-outage-at-two-gateways.md). That could not explain the servers' replies, and the surviving gateway, which had not seen the SYN, would have kept the client's repeats.

**Fix.** The handshake is timed again (`tcpstate/slowhandshake.go`). Since Linux 5.6, a connecting socket that gets an acknowledgement of the wrong number sends a reset, and repeats its SYN two ticks later.
A server's old socket in TIME_WAIT causes the same exchange, so NATs and firewalls have to pass it.

- The path marks an outsider's SYN or SYN-ACK that has spent 0.3 to 0.9 s in the cluster, unless the lane has a lasting queue.
- The agent drops such a SYN, and sends that acknowledgement. It does so once for a connection, and only if the SYN's options are in Linux's order, since other systems would wait for their timer.
- It drops such a SYN-ACK, and sends the SYN again, so that the server repeats its answer and times that.
- A gateway that has seen the client's reset leaves the answer's echo alone. It clears the echo of any other repeated SYN, and the client would then have no round trip and a timeout of 3 s.

**Tests.** The script now waits 0.84 s, in 20 runs of 20, with [a second fix](intake-sleeps-on-a-packet-with-news.md). `TestAClientWhoseSYNIsLateIsMadeToSendAnother`, `TestAServerWhoseAnswerIsLateIsMadeToSendAnother`
and `TestAnOutsidersHandshakeIsMarkedIfItWasHeldUp` check the parts.

**Cost.** A connection that opens during a freeze or a pause of 0.3 to 0.9 s takes one more round trip. With a client of Linux before 5.6, or if the prompt is lost, it takes a second in all.

**What is left.** [A gateway now notices its own stall](gateway-takes-a-stalls-backlog-for-new.md). The agent does not see a delay on the way out. A handshake of over 0.9 s leaves an outside client with no round trip, and so with a timeout of 3 s.
It also leaves alone the SYN-ACK of a connection that was opening when CRIU moved its task. A loss beyond a gateway just after any of those can still wait for over 2 s (`gateways-death-after-its-long-pause-waits-3-s`).

| Reasoned through, and not built | Why |
|---|---|
| Hide the handshake's echo | A socket that has not repeated its SYN uses its own clock. |
| Hold a late answer until the SYN is repeated | Every connection that opens during a freeze of 0.3 s would take a whole second. |
| Delay the acknowledgement of the probe by R, so that Linux believes it | It leaves 4R, which is 2.4 s here, and every later loss on the connection would pay. |
| Acknowledge the missing data selectively, so that Linux suspects reneging and resends | Linux discards a block that starts at the first unacknowledged byte. |
| Deliver the late SYN after all, if no other has come in 200 ms | The client's reset may have ended the connection at a NAT. |
