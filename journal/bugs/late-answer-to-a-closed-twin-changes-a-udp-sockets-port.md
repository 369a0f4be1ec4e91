# A late answer to a closed twin changes a UDP socket's port (open)

**Found by** an independent test of [the fix that caused it](shared-udp-port-goes-to-the-wrong-family.md). 0.5 does not have it.

**How it shows.** After one late datagram for its closed IPv4 twin, an IPv6 socket sends from the shared port, and no longer from its spare one. A peer with a connected socket got 0 of the next 10 datagrams.

**Cause.** On the wire that datagram is the same as a call to the shared port, and the socket sends from the port that its peer last wrote to.

No fix was tried. `late-answer-to-a-closed-twin-changes-a-udp-sockets-port` is expected to fail.
