# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are
those of the time; the [docs](../README.md#documentation) have today's.

| File | Records |
|---|---|
| **The whole** | |
| [why-this-design](why-this-design.md) | Why hosts cache, routers correct and one store decides |
| [baseline](baseline.md) | The first version that worked end to end, which later ones are measured against |
| [drain-tail](drain-tail.md) | Where the last milliseconds of a drain's stall go |
| **The store** | |
| [store-state](store-state.md) | What the store replicates |
| [returning-replicas](returning-replicas.md) | Replicas that cannot trust their disks |
| [elections](elections.md) | Failing over in 500 ms without false elections |
| [cost-of-a-commit](cost-of-a-commit.md) | Fewer messages, syncs and wake-ups for each commit |
| [drain-pace](drain-pace.md) | How a drain is paced, and when a host is safe |
| [routers-out-of-reach](routers-out-of-reach.md) | Why a commit waits for a router; detours, leads and the roll call |
| [api-and-client](api-and-client.md) | One service for gRPC and JSON, and telling refused from unknown |
| **Routers and hosts** | |
| [host-agent](host-agent.md) | The cache floor, the handoff, and finding silent nodes |
| [spares](spares.md) | Why a host sends an unanswered packet again, what failed, and what it costs |
| [idle-senders](idle-senders.md) | Bulletins, against their rivals |
| [subscriptions](subscriptions.md) | Telling only the hosts that have a task cached |
| [router-freshness](router-freshness.md) | How a router knows that it is current |
| [evidence-of-reach](evidence-of-reach.md) | Eight stalls, and why a node that lives may still be no way through |
| [replays](replays.md) | Telling a replay from a sign of life |
| [router-speed](router-speed.md) | A router's packets, start and memory |
| [overload](overload.md) | Failure detection that does not feed on overload |
| **Tasks** | |
| [streams](streams.md) | Streams that travel with their task |
| [long-freezes](long-freezes.md) | Resuming after a long freeze |
| [large-states](large-states.md) | Why a source copies large states one at a time |
| [namespaces](namespaces.md) | Tasks that are network namespaces |
| [namespace-speed](namespace-speed.md) | One TCP stream through a namespace |
| **Operation** | |
| [lost-history](lost-history.md) | Restoring a store under a running fleet |
| [members-and-keys](members-and-keys.md) | Changing members and keys on running nodes |
| [tracing](tracing.md) | How a trace asks a host |
| [metrics](metrics.md) | Metrics without a cost for each packet |
| [installing](installing.md) | Settings and the package |
| **Checking and measuring** | |
| [simulation](simulation.md) | The simulation, and the bugs that it found |
| [audit](audit.md) | The check from the outside, and what it found |
| [kernel-and-cni](kernel-and-cni.md) | What Perch assumes of UDP, TUN and CNI, and where that was wrong |
| [flaky-tests](flaky-tests.md) | Tests that failed only sometimes, and why |
| [benchmark-harness](benchmark-harness.md) | How the benchmark makes its faults |
| [judging-a-run](judging-a-run.md) | How a run is judged |
| [whole-fleet](whole-fleet.md) | Fitting 40,000 hosts on one machine, and what sets the tail on many |
| [herds](herds.md) | What 10,000 cold hosts, a hot task and subscribing broke at full size |
| [against-etcd](against-etcd.md) | The comparison with etcd, and the bottlenecks that it showed |
