# A task's own firewall cut the closed connections that a move rebuilt

**Found by** an independent test of sockets and gateways.

**How it showed.** The peer got a third of 300,000 bytes and no end (`ipv4-closed-connection-is-cut-by-its-firewall`, `closed-connection-is-cut-by-its-firewall`), or the task's next moves aborted
(`ipv4-closed-connection-blocks-the-next-move`).

**Cause.** Every closed connection was rebuilt as IPv6. And the tracker saw a reset: at the target from a probe that came before the socket, and at the source from the end of the emptying.

**Fix.** The source notes the socket's family, and the connection is rebuilt in it. Before that, at either end, its tracked state is set to established.
The family is no longer guessed from earlier packets, which was the suspected cause of the closed IPv4 connections that 3 of 21 early runs lost.

**A wrong guess.** I expected the reset at the source to cut the connection at once after an aborted move. It did not: the tracker only shortened its life to 10 s, which my first fix left as it was. The timeout is now set too.

**Tests.** `TestAClosedConnectionDeliversAllItsBytes`.

**Cost.** In the freeze, for each closed connection: one more lookup, a write to `/run` if it is IPv4, and one netlink request if the task tracks connections. That was not timed.
