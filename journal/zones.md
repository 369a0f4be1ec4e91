# Zones

## The problem

A fleet spans zones that fail as a whole. Hosts picked routers by a hash, so the loss of one zone of three took the routers, and the subscriptions, of a third of the survivors.
A drain sent two tasks in three to other zones, and a task that is released to a host as it dies is lost.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| What is a zone? | A name that each node gives. | A prefix of addresses, from which every node could tell any other's zone. Some clouds' subnets span zones. |
| How does the store learn it? | Beside the answers to its probes. | At registration. An agent that keeps its namespaces never registers again, a cluster of version 0.4 cannot record it, and a restore may forget it. |
| How does a host know its zone's routers? | Its router lists those first, and says how many they are. | Sending names. The list would not fit a datagram. |
| Which does it try second? | One of another zone, and so on in turn. | All of its own first, as first built. Those are the ones that fail together. |
| When does a task leave its zone? | When the hosts there are silent, unfit, or at twice the fleet's mean load. | Never. Draining most of a zone would heap its tasks on the rest. |

## Measured

`zone-loss.yaml` and `zone-hang.yaml` have three zones 1 ms apart, and strike one 80 ms into a drain in another. The simulation has seeds with zones, of which 600 held.

A tenth of each ran on three cores of a busy machine. Stalls are the worst group's p99.

| Scenario | Drain, s | Stall, ms | Of streams between surviving zones, ms |
|---|---|---|---|
| `zone-loss` | 0.86, 1.16, 0.73 | 14, 25, 15 | The same |
| `zone-hang` | 0.91, 1.15, 0.73 | 441, 560, 245 | 15, 27, 11 |

The long stalls are those of the woken hosts, which all send 6 s of messages at once. They were no shorter when the drained rack was left running, so stale caches are not the cause.

Each ran once in full on 32 cores, and lost a fifth of its CPU to the hypervisor. `zone-loss` held, at 52 ms. **`zone-hang` broke the 2 s promise,** with 828 messages that waited up to 2.9 s, while the
groups between surviving zones stayed at 18 ms. Nothing was lost.

Both later held in full on 31 separate machines, though those lost still more of their CPU, so that run gives no figure.
