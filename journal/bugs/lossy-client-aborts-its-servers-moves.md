# A client that lost packets both ways aborted its server's moves

**Found by** [the drain of a whole rack](../whole-rack.md), in which one client's machine lost half its time. Up to 1,005 moves aborted, most with "a connection awaits the acknowledgement of data that the agent has not kept". A drain gives a task up after five.

**The first guess was wrong.** It was that a move needs a copy of all that is in flight. It does only for a closed socket. An open one's queue is dumped, and the agent only [scans it for an urgent byte](dump-marks-a-queue-as-sent.md), by forged window updates. So the scan had to be what failed.

**Cause.** We tried flights of 1 byte to 60 kB that the agent had not seen, in six states: plain, after a timeout, after a move, in many writes, gathered three times, and with a gap in what the socket had *received*. Only the last failed, for every flight above the window's unit.
Linux ignores a window update that is numbered before the last one that it took, and a segment beyond a gap is such an update. The scan numbered its own at most 8 past the next expected byte. The gap lasts until the client resends, so each try met it again.
The rack's runs kept no captures, so it is likely, and not shown, that this was their cause.

| Option | Verdict |
|---|---|
| Number the update after the socket's highest SACK block | A bare acknowledgement that follows lost data raises the mark too, and leaves no block. |
| Do not count these aborts against a task | The task would be frozen for nothing for as long as its client is slow. |
| **Number it at the end of the socket's own window, if the earlier numbers fail** | Chosen. Nothing that the socket has taken is later. It costs one more probe, and only where the move would have aborted. |

**Cost.** Until the peer acknowledges another byte, the socket ignores its window updates. It has bytes in flight, so that comes with their delivery, or after one timeout.

**What is left.** A closed socket whose data the agent never saw still waits for its peer, for 20 s a try. Before Linux 6.6, a second try fails if nothing has been acknowledged since the first.

**Tests.** `TestAServerMovesAwayFromAPeerThatLosesPacketsBothWays` and `TestAScanFindsAnUrgentByteAfterLossBothWays` fail without the fix. They passed 100 runs on crowded cores.
