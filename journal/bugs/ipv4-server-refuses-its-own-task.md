# A server on 0.0.0.0 refuses its own task's IPv6 clients

**Found by** an independent test of sockets and gateways. It is **not fixed**.

**How it shows.** A task that calls its own name is refused (`ipv4-server-refuses-its-own-task`). `NAME.ipv4` and 127.0.0.1 work.

**Cause.** Packets for the task's own address take loopback, and so are never translated.

| Rejected on paper | Why |
|---|---|
| Route that address through the device | A task's IPv6 connections to itself would need its agent, and a move would meet both ends of one flow. |
| Redirect by nftables or `tc` | A move takes those for the task's own, and the task may flush them. |
| An A record for the task's own name | It misses IPv6 sockets, and Go and musl would prefer it for servers that have only IPv6. |
