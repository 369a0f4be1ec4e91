# With two gateways, a task read an outside client's request twice

**Found by** an independent test of the packet path, as `gateways-late-copy-repeats-an-outsiders-request`. [The mark on late first segments](first-request-outwaits-an-outage-at-two-gateways.md) was meant to prevent it.

**How it showed.** A task answered with SYN cookies. One gateway kept the clients' first requests while their repeats took the other, and the connections finished.

| The first gateway | Requests of 100 that came twice |
|---|---|
| Was cut off for 1.4 s, and the SYNs had taken the other (`HOW=flip`) | 100 |
| Was cut off for 0.4 s (`HOW=cut CUT=0`) | 4 |
| Was paused for 1.3 s (`HOW=pause`) | 100 |

**Cause.** The task's agent vetted only what a gateway had marked. A gateway marks a first segment only if it has seen the SYN, and only when it gives the segment a new number. It cannot tell how long one has waited in its device.

**Fix.** The task's agent remembers where each outside client's connection starts, and vets every copy of that segment after the first (`tcpstate/firstsegments.go`).
A copy may also be the repeat of a client that lacks an acknowledgement. So the kernel gets an old segment without data in its place, which a socket acknowledges and a listener resets.
The gateways' mark stays, for a task that has moved or an agent that has restarted.

**Tests.** `TestAnUnmarkedCopyOfAFirstSegmentOpensNoFinishedConnectionAgain` failed before. The script holds in all three forms, and over IPv4.
`cut-gateway-that-missed-the-syn-repeats-requests`, `short-cut-of-a-gateway-repeats-requests` and `paused-gateway-makes-a-task-get-requests-twice` each play one form, with a control.

**Cost.** Up to about 4 MiB for a task that outside clients call, and a lookup in a map for each of its segments. A repeat of a first segment costs a lookup of its socket.

| Not built | Why |
|---|---|
| A gateway marks every copy that could be a first segment | It would still miss what has waited in its device. |
| Remember only connections that a cookie opened | The timestamp of a SYN-ACK would show that, but Linux adds a secret offset to it. |

**What is left.** The agent forgets a connection when its task moves, when it restarts, and after 65,536 to 131,072 later ones. An unmarked copy that comes after that still opens the connection again. That is the open bug `woken-gateway-repeats-a-request`, and [a later fix](gateway-takes-a-stalls-backlog-for-new.md) has narrowed it.
