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

A table of connections would have to move, and outlive the agent. Instead the agent asks the task's kernel, by one `sock_diag` lookup, which socket would take the packet. So the sockets are the only
record, and CRIU moves those. A task that has never used IPv4 pays one lookup for each SYN, and one in 100 ms for each busy UDP port. The other way was to deliver as IPv6 and try again on a refusal.
But an ICMP error is rate-limited, and quotes only part of its datagram.

The two families take two lookups, and a program can bind between them. The audit caught a server of both families that was then shown one client's alias for good, since a tie keeps the last answer.
So IPv4 wins only if IPv6 still loses when it is asked again.

A closed connection has no program to see its family, so a move rebuilds it as IPv6. The listener's reset of a probe once left such a flow remembered as IPv4, which seems to be why 3 of 21 runs lost it. With resets forgotten, none of 27 did.
One that waits to be accepted is played again to its listener, in the listener's family.

## Aliases

Identifiers have 63 bits and are never reused, so the first 2^27 fit 240.0.0.0/5 with no table at all. I hoped that would do. But a restore or a vouch skips 2^40 identifiers, so any cluster may need the rest.
Those get a hash, in a table of each task's own that only grows, is written before it is used, and moves with the task. A counter would have been simpler. With a hash, an alias that escapes its
table almost surely leads nowhere or to the same task: with n entries, it leads to another n times in 2^26. That is also the chance for a gateway that has restarted, which keeps no record.

## Names

A records for plain names would have needed no change to a client's settings. But RFC 6724 ranks IPv4 above a unique local address, so Go and musl would have moved today's programs onto the
translator, and Java prefers IPv4 anyway. Their connections would lose the fast way through a freeze, and `tcprepair` would refuse them. Hence `NAME.ipv4`.

The alias is a local route and no address for a like reason: programs that advertise their first address would have begun to give it out.
