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
