# Bursts and floods lost what they should not

**Found by** an independent test of sockets and gateways.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `gateway-for-all-tenants-drops-a-first-burst`, `dead-gateway-loses-all-but-eight-datagrams` | 8 datagrams of 40 arrived. | A host keeps 8 packets for a peer, and here all must go again. | It keeps 128 datagrams for a gateway, and a gateway as many for a task that it has yet to hear. |
| `gateway-for-all-tenants-throttles-a-lone-tenant` | 45% were dropped. | The gateway counted its own tenant as a second. | It counts those of the packets. |
| `one-way-udp-stalls-its-tasks-tcp` | TCP stalled for 4 to 9 s. | A flood rested the whole device, which has one queue. | While the task has TCP, the agent reads on and drops the flood alone. |

**Tests.** `TestAGatewaySendsAWholeFirstBurstAsItsTasksTenant`, `TestAWholeBurstLeavesADeadGateway`, `TestAGatewayHoldsBackAFloodOnlyForAnotherTenant` and `TestAFloodIsHeldBackWithoutItsTasksTCP`.

**Cost.** An agent may read up to 85,000 packets a second of such a flood, where it read 5,000. What that takes from a neighbour was not measured.

**Left.** A faster flood still rests the device, and a burst still loses what is beyond 128. The first sending of a gateway's burst is still counted as a drop for `tenant`.
