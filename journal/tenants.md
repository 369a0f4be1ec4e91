# Tenants

Any task could reach any other. Tenants had to be kept apart so that no move, stale cache, restart, restore, mixed versions or lost majority opens a way in, or closes one that was allowed.

## What the receiver knows

| Option | Verdict |
|---|---|
| A tenant's bits in the identifier | Needs no state at all. But stored tasks have none, and routers' tables rely on dense identifiers. |
| The tenant in each mapping | A receiver with no entry for the sender must hold or guess, and so depends on a router. Every table grows. |
| A key for each tenant | Hosts run many tenants, so each would have all the keys. |
| **The sender's host stamps each packet, and the receiver's compares** | Both facts arrive with the tasks themselves, and never change. Nothing cached takes part. |

Hosts are trusted, as they already were for a packet's source. A task cannot write the stamp.

Within a tenant the check is one comparison. Between peers it is 11 to 13 ns with 4,096 peerings (`BenchmarkPeersCheck`).
At 4.5 Gbit/s a full packet passes every 2.4 µs, so that is 0.5%. It is far below the noise of `tests/namespaces/tenant-speed.sh`, whose runs differ by 20%.

## Numbers for names

A counter in the store was the obvious way. But a restored store would give a number again, to another tenant, while hosts still run the first one's tasks. So the number is a hash of the name, of 32 bits,
and the store refuses a name whose hash is taken. A restored store [takes no new name](bugs/restored-store-joined-tenants.md) while a host is awaited.

## Peerings

| Option | Verdict |
|---|---|
| Send a host only its tenants' lists | A move must then wait for the list, or arrive with a stale one, and a lost majority may hold it up. |
| A version for each pair, merged | Ended peerings need tombstones for good. |
| **The whole set, with one version, on every host** | A move carries nothing. It bounds the set to 4,096 pairs, and "who has not heard" is one number for each host. |

A backup's set may have a peering that has since been ended. So a restored store sends none until it is reopened, and takes the highest version that its hosts report.

## Names

The router knows who holds a name, but the asker's host has the peerings that decide packets. So the host filters the answer, and the two cannot disagree.

## Gateways

Making a gateway a peer of each tenant would have used up the peerings, and a task for each tenant would have needed the store for each new one. Instead a gateway stamps a packet as its receiver's tenant, if it serves that.
It learns which from the task's own packets, or from the first denial, after which it sends again. So a peering lends no gateway.

## Surprises

- A store of release 0.4 ignores an unknown field, and would have put the task in the default tenant. `client` therefore asks for the cluster version first.
- A dropped packet looked like a dead route, so the sender searched for its peer through every router. Hence the denial, which also lets a connection fail at once.
- Kubelet's probes come from the machine's address. It may open TCP connections to its own host's tasks, whose memory it has anyway. That verdict depends on the payload, so the shortcut for
  a train of packets must not skip it.
- Equal turns did not protect a neighbour from a flood; see [floods](floods.md).

## Checks

The simulation's rules Isolation and Admission judge every delivery and every refusal, and tests plant a leak for each. In the audit, probes of three tenants knock on each other through every fault, while peerings come and go.
A build whose hosts admitted every named tenant drew 860 violations from it.
