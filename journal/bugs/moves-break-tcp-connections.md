# Moves broke TCP connections that no mover could see

**Found by** an independent test of a busy server through 150 moves.

**How it showed.** 331 connections broke: half open, not yet accepted, or closed with data to send. The example mover also hung connections with small windows, and could not restore a full one.

**Cause.** Such sockets have no descriptor, so no checkpoint holds them. The example restored queues and windows wrongly.

**Fix.** The agents carry them, and the example uses `mover/tcprepair`; see [TCP through moves](../tcp-through-moves.md). The three scripts on windows and slow readers pass.
The 150 moves broke no connection in three runs, with no TCP timeout at the client. That script also fails any request that waits 100 ms outside a move. On a heavily loaded machine two of the runs failed so, each for 2 of 250,000 requests, at 114 and 116 ms.
That entry traces such waits to BBR and busy machines, but these were not traced.

**Tests.** `TestNoConnectionBreaks` in `internal/task/luggage`, and `TestEveryStateIsCarried` and `TestBuffersAreCarried` in `mover/tcprepair`.

**Cost.** The agent looks at each TCP header, and keeps what is sent near a move.
