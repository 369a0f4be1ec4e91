# Many Unix connections lengthen the freeze

**Found by** an independent test of live moves. 0.5 does not have it.

**How it showed.** Each accepted Unix connection between two processes costs about 15 ms of freeze. After 30 s the move aborts with "no progress". These times are from a busy machine:

| Task | 0.5 | a7fe5260 | With 2b2ad582 |
|---|---|---|---|
| Redis with 200 idle clients: the freeze | 0.2 s | 3.7 s | 4.5 s |
| 1,000 between two processes: the move | 1.0 s | 21 s | 32 s |
| 2,000 between two | 1.6 s | aborts | aborts |
| 3,000 within one process | not run | 2.7 s | aborts |

**Cause.** To [restore `SO_PEERCRED`](move-changes-a-unix-peer.md), the target makes each connection again. Each `listen`, `connect` and handing over is a traced visit of its own, with several injected calls.

**What was done.** 2b2ad582, which gave connections their names back with yet more visits, was reverted. That leaves the middle column.

**Fix.** Connections of one kind and one server are made in batches of 128. A batch takes one visit for the server's `listen`, one for each client process, and one for each holder.
In a visit the process takes all the descriptors from one message, and makes its calls from a list without stopping. Epoll sets get their watches back in one list too, where each had had a visit.

These are single runs of the script on four shared cores, with the names restored as well:

| Task | The move | The same with socket pairs |
|---|---|---|
| 1,000 between two processes | 1.5 s and 1.7 s | 1.1 s and 1.3 s |
| 3,000 within one process | 3.4 s | 2.4 s |

So a connection costs about 0.4 ms, where it cost 15. Most of that is the mover's own calls to copy each socket's settings.

**Test.** The script of this name, and `TestUnixConnectionsKeepTheirNames`, whose 150 connections fill more than one batch.
