# A shared UDP port went to the wrong family (open across a move)

**Found by** an independent test of clients and connectors. The first was caused by giving such sockets [spare ports](../ipv4.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `udp-server-is-refused-after-its-twin-socket-closes` | A server that was left alone on its port got none of a peer's calls to it. | They went to the other family, whether or not that had a socket. | Such a call goes to an unconnected socket that is alone. |
| `late-answer-to-a-closed-twin-cuts-off-a-udp-socket`, from an independent test of that fix | After one late datagram for the closed socket, the other got 0 of its own 10. | At first the call took the spare port away, though the peer still used it. | The socket keeps both ports, and sends from the one that its peer last wrote to. Its note records which. |
| `ipv6-socket-loses-its-port-to-a-later-ipv4-one` | A task's first IPv4 socket took the port, and the answers, of an IPv6 one that had sent before it. | Nothing was noted until the task used IPv4. | The agent remembers up to 1,024 of the UDP flows before then. |
| `move-gives-a-port-to-a-later-ipv4-socket` | The same after a move or an agent's restart. | Only IPv4 flows had notes. | An IPv6 socket that has a twin, and writes to a peer first, gets one too, while the task has under 1,024. That is one write, and 20 bytes in the freeze. |

**Test.** `TestTheEarlierUDPServerKeepsAPortAndTheLaterInheritsIt` and `TestTheUDPSocketThatAskedFirstKeepsItsPortThroughARestart`. `holds-ports-of-both-families` guards the rest.

**Cost.** A lock and a map's update for each UDP datagram that a task without IPv4 sends. Not timed.
A late datagram for the closed socket reaches the other, as in 0.5: on the wire it is the same as a call.

**What is left.** A move or an agent's restart still forgets that an unconnected IPv6 socket was first if it has no such note: the task had not yet used IPv4 (`move-gives-a-port-to-a-first-ipv4-socket`), the twin or the peer's alias came later, or the peer wrote first.
One whole cure was tried: an IPv4 socket that writes to a peer first always yields to an unconnected IPv6 twin, so nothing need be remembered. The script then held, as did `holds-ports-of-both-families`.
But a task with both sockets on port 5000, of which only the IPv4 one had ever sent, was seen by its peer at port 61001, with no move at all. That is a wrong answer too, and a commoner one, so it was undone.
Sending the remembered flows with a move would mend only the script, and neither a restart nor a later twin. Recording each flow would cost an ordinary server of both families a write, and bytes in the freeze, for each client.
