# An IPv4 and an IPv6 socket became one flow

**Found by** an independent test of sockets and gateways.

**How it showed.**

| Script | What happened |
|---|---|
| `ipv4-client-resets-its-tasks-ipv6-connections` | A short IPv4 connection reset the IPv6 one whose port it got. |
| `ipv4-socket-loses-its-answer-to-an-ipv6-one` | About 10 of 1,500 answers went to another socket. |
| `ipv4-sender-changes-its-address-in-a-move` | After a move or a restart, a peer's datagrams came from its IPv6 address. |
| `ipv4-connections-reset-after-run-is-cleared` | Without its record, the next agent gave an IPv4 connection IPv6. |
| `ipv4-stops-when-run-is-full` | No alias was given until a record could be written, though most need none. |

**Cause.** The agent kept a flow's family only in memory, for whichever socket had sent last, and took the lack of a record to mean that the task had no IPv4.

**Fix.** The later of two such sockets gets another port on the wire, and what no socket tells is recorded: see [the design](../ipv4.md#two-sockets-with-one-flow).
An agent that inherits a device with no record lists the task's sockets. The record is written again with the attachment's, and only a new hashed alias waits for it.

**Tests.** `TestSocketsOfTwoFamiliesWithOnePortStayApart`, `TestARefusalReachesTheSocketWhosePortWasChanged`, `TestAPeerKeepsItsAliasForASocketOfBothFamilies` and
`TestAnIPv4ConnectionOnADeviceOutlastsItsAgentAndItsRecord`. `holds-shared-ports-through-moves` takes such sockets through real moves.

**Cost.** In a task that has used IPv4, two socket lookups for each SYN that it sends, and for each UDP flow every 100 ms. A freeze sends 20 bytes for each note.
A host of 0.5 ignores notes, so a connection on a spare port does not last a move to one.
