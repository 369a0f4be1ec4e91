# A full link's drops were counted as sent

**Found by** an independent review of the release's remaining packages.

**How it showed.** A link's queue dropped tens of thousands of an agent's datagrams, and `send_failed` stayed at 0.

**Cause.** Linux turns a queue's `ENOBUFS` into success, unless the socket has `IP_RECVERR`.

**Fix.** The sockets from which a host sends its tasks' packets have that option. It also makes an ICMP error for one peer fail the next send to any other,
which would have turned a dead host into losses for live ones. So a send that fails with such an error is tried again. A refused run is counted whole, and not sent again in parts.

**Tests.** `TestWhatAFullLinkRefusesIsCounted` fails without the option, and `TestAClosedPortCostsOtherPeersNothing` without the retry. In `full-link-drops-uncounted`
the agent sent 606,196 datagrams and counted 604,186 as failed, and its peer received 2,081.

**What is left** (`queue-drops-old-datagrams-uncounted`). A queue that drops what it has already taken, as `fq_codel` does, tells no socket. Routers, replicas and control traffic send from the socket that they read.
The option was not put on those, since ICMP errors would take their buffers and wake their pollers, and other sockets would change their source ports. The queue's own counter was rejected because it holds other programs' drops too.

**Cost.** One more system call after an ICMP error, and 15 for a datagram that has no route. It was not timed.
