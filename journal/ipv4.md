# IPv4

A server on 0.0.0.0 started without complaint and refused every client. It had to become reachable, with connections that last through moves, and no address that comes to mean another task.

## Where to translate

| Option | Verdict |
|---|---|
| A proxy in the namespace, as users did with socat | Every client seems to be 127.0.0.1, which redis and others trust. Three sockets move for one. |
| Make IPv4 sockets IPv6, by `LD_PRELOAD` or BPF | Static programs escape the first. The second can change a socket's addresses, but not its family. |
| A second, IPv4 address from the store | A second table in every router and cache. Addresses would run out, or be reused. |
| **Translate packets at the device** | The wire, routers, tenants' check and `tcpstate` still see only IPv6. |

## Which family a packet gets

A table of connections would have to move, and outlive the agent. Instead the agent asks the task's kernel, by one `sock_diag` lookup, which socket would take the packet. So the sockets are the
record, and CRIU moves those. A task that has never used IPv4 pays one lookup for each SYN, and one in 100 ms for each busy UDP port. The other way was to deliver as IPv6 and try again on a refusal.
But an ICMP error is rate-limited, and quotes only part of its datagram.

The two families take two lookups, and a program can bind between them. The audit caught a server of both families that was then shown one client's alias for good, since a tie keeps the last answer.
So IPv4 wins only if IPv6 still loses when it is asked again.

At first a move rebuilt every closed connection as IPv6, since no program sees its family. The task's firewall does, so the family is now noted and carried.
One that waits to be accepted is played again to its listener, in the listener's family.

## Two sockets with one flow

The kernel keeps the families' ports apart, so an IPv4 and an IPv6 socket can have the same port and peer. Translated, they were one connection.

| Option | Verdict |
|---|---|
| Drop the later socket's SYN | It hangs until it times out: once in 280 connections, beside a pool of 50. |
| Disjoint ephemeral ranges | Linux has one range for both families. |
| Move every IPv4 port, by a fixed rule | Peers would see other ports than programs bind, and open connections would not last an upgrade. |
| Mark the family on the wire | The server's kernel would still see one flow. |
| **Give the later socket a spare port on the wire** | Nothing changes for a flow that has no rival. |

The sockets cannot tell that port, so it is a *note*, which is recorded and moved among the aliases, in a form that 0.5 passes over. Notes also keep the two other things that no socket tells:
which family first wrote to a peer from a shared UDP port, and the family of a closed connection that a move rebuilds. A note goes when another socket has its flow, or some time after it has had none for 30 s.

## Aliases

Identifiers have 63 bits and are never reused, so the first 2^27 fit 240.0.0.0/5 with no table at all. I hoped that would do. But a restore or a vouch skips 2^40 identifiers, so any cluster may need the rest.
Those get a hash, in a table of each task's own that only grows, is written before it is used, and moves with the task. A counter would have been simpler. With a hash, an alias that escapes its
table almost surely leads nowhere or to the same task: with n entries, it leads to another n times in 2^26.

Gateways at first had such tables too, in memory. But outsiders know an alias through any gateway, and for longer than one runs.

| Option | Verdict |
|---|---|
| A file for each gateway | The way back may be through another. |
| The identifier's low bits | The high bits are a time, which a gateway must still learn, and two timelines can overlap. |
| The store skips identifiers whose alias is taken | A new log edition, and identifiers of one request are consecutive. |
| The oldest living task has the alias | It would pass to another at a deletion. |
| **Routers give every identifier ever issued, in order, the first free alias from its hash on** | Each gets the same from its own table, with nothing stored, and nearly every task keeps the alias that it had. |

A gateway asks by the message that carries tasks' DNS questions, and holds the packet meanwhile. A router of 0.5 refuses that question, and the gateway then uses the hash.

## Names

A records for plain names would have needed no change to a client's settings. But RFC 6724 ranks IPv4 above a unique local address, so Go and musl would have moved today's programs onto the
translator, and Java prefers IPv4 anyway. Their connections would lose the fast way through a freeze, and `tcprepair` would refuse them. Hence `NAME.ipv4`.

The alias is a local route and no address for a like reason: programs that advertise their first address would have begun to give it out.
