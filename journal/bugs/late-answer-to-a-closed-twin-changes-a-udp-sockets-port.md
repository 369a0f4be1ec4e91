# A late answer to a closed twin changes a UDP socket's port (open)

**Found by** an independent test of [the fix that caused it](shared-udp-port-goes-to-the-wrong-family.md). 0.5 does not have it.

**How it shows.** After one late datagram for its closed IPv4 twin, an IPv6 socket sends from the shared port, and no longer from its spare one. A peer with a connected socket got 0 of the next 10 datagrams.

**Cause.** On the wire that datagram is the same as a call to the shared port, and the socket sends from the port that its peer last wrote to.

**No rule at the task's host can be right.** Compare this script with `udp-server-is-refused-after-its-twin-socket-closes`. In both, the twins send to one port of a peer, and the IPv4 one closes.
A datagram then comes from that port to the shared one, and the IPv6 socket sends to it. The host sees the same events, and only their data and timing differ, which a program may choose freely.
Here the peer knows the socket by its spare port, and there it has called the shared one. A connected peer takes datagrams only from the port that it knows.

| The socket then sends from | Result |
|---|---|
| The spare port | The caller's answers come from a port that it did not call. |
| The shared port | This bug. |
| Both | A peer that is not connected gets each datagram twice. |

So a cure must keep the family on the wire, which needs a new format, and could not serve a peer beyond a gateway.

`late-answer-to-a-closed-twin-changes-a-udp-sockets-port` is expected to fail.
