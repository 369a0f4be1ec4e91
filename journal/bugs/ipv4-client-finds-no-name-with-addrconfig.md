# `AI_ADDRCONFIG` hid every IPv4 name

**Found by** an independent test of sockets and gateways.

**How it showed.** `getent ahostsv4 web.ipv4` found nothing (`ipv4-client-finds-no-name-with-addrconfig`).

**Cause.** glibc asks for A records only if some address is not 127.0.0.1, and a task's alias is only a route.

**Fix.** Loopback has 127.0.0.1 a second time, with the peer 127.0.0.2. glibc looks at the peer.

| Rejected on paper | Why |
|---|---|
| Make the alias, or a link-local address, the device's | Programs would advertise it. |
| Give loopback 127.0.0.2 | A host that goes back to 0.5 would refuse to move the task. |

**Test.** `TestTheCLibrarySeesThatATaskHasIPv4`.

**Cost.** One netlink request for each new namespace. Such lookups of outside names now give IPv4 addresses too.
