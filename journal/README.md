# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are
those of the time; the [docs](../README.md#documentation) have today's. The authors, testers and reviewers that entries
mention were all models.

| File | Records |
|---|---|
| **The whole** | |
| [why-this-design](why-this-design.md) | Why hosts cache, routers correct and one store decides |
| [baseline](baseline.md) | The first version that worked end to end, which later ones are measured against |
| [the-manual](the-manual.md) | The manual's layout, and what following its guide word for word found |
| [adding-a-kind-of-state](adding-a-kind-of-state.md) | A trial of adding one from the overviews, and which packages are still too large |
| [promises-of-0-7](promises-of-0-7.md) | What 0.7 promises anew, and which of that an independent record covers |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Measurements that the page of figures no longer has |
| [drain-tail](drain-tail.md) | Where the last milliseconds of a drain's stall go |
| [wrong-answers](wrong-answers.md) | Each known wrong answer of the third release, its test, and how that was seen to fail |
| [benchmark-of-containers](benchmark-of-containers.md) | How a move's CPU and the floor are measured, and how containers run on workers |
| [separate-machines](separate-machines.md) | Drains of containers on nine machines: 0.6, CRIU and the standby, and what binds |
| [whole-rack](whole-rack.md) | The whole rack on 135 machines: what held, what broke, and what binds |
| [where-the-time-goes](where-the-time-goes.md) | The whole rack beside its limit: each phase, what the machines did, and why the last were last |
| [what-the-interfaces-add](what-the-interfaces-add.md) | A move, a dry run and a drain through the command, the API and `kubectl drain` |
| [whole-rack-at-0-8](whole-rack-at-0-8.md) | The same after the fixes of 0.8, before and after its work on speed |
| [cost-of-the-fixes-of-0-8](cost-of-the-fixes-of-0-8.md) | What they cost a drain, together |
| [copy-speed](copy-speed.md) | What binds `container-rack`'s copies and freezes, and what each change gained |
| [bypass](bypass.md) | A connection between the movers: its design, what it gains, and what it does to a full host |
| [mount-lock](mount-lock.md) | Why the longest freezes waited for tables of mounts, and the two cures that were tried |
| [one-machine-at-0-8](one-machine-at-0-8.md) | Every run of the drains that fit one machine beside 0.7, with each target and what stands in its way |
| [host-schedule](host-schedule.md) | Weights and admission for a host's moves |
| [freeze-on-a-busy-host](freeze-on-a-busy-host.md) | Where a standby's freeze waits in a drain: cores, links and repeated work |
| [resident-mover](resident-mover.md) | What a move costs, and why movers are a pool of warm processes |
| [cost-of-a-move](cost-of-a-move.md) | A small move's idle steps, when a drain checks its tasks, and what is left of the cost |
| [standby](standby.md) | A second engine, which builds the task on its target while it runs: design, figures and what is left |
| [standby-kinds](standby-kinds.md) | What a standby carries |
| [standby-threads](standby-threads.md) | Its threads, and what each part of its freeze costs |
| [standby-connections](standby-connections.md) | Its connections, and the random test under kills |
| [standby-trees](standby-trees.md) | Trees of processes: stages, forks that keep memory shared, sessions, and figures |
| [standby-descriptors](standby-descriptors.md) | Its Unix and UDP sockets, watches, nameless files and rings |
| [hosts-differ](hosts-differ.md) | Another vDSO, comparing kernel series, clocks, and a newcomer's first steps |
| [ordinary-programs](ordinary-programs.md) | Keyrings, NUMA policies, terminals and relinked sockets |
| [pinned-pages](pinned-pages.md) | Copying memory ahead beside direct I/O |
| [slow-stops](slow-stops.md) | Stopping a task whose threads wait for a disk or a quota, and which failures a source remembers |
| [stall-forecast](stall-forecast.md) | A greatest stall, and how well counting forecasts a freeze |
| [kubernetes-in-the-field](kubernetes-in-the-field.md) | Nodes that come and go, Services' fields, and shared claims |
| [kernel-state](kernel-state.md) | Comparing a process with its standby by the kernel's own types, and what a move by CRIU changes |
| [independent-test-of-pods](independent-test-of-pods.md) | An independent test of the fixes to pods |
| **The store** | |
| [drain-scheduler](drain-scheduler.md) | One mechanism for a drain's pace, which says what binds |
| [spread-groups-and-budget](spread-groups-and-budget.md) | Keeping replicas apart through a roll, and limiting the hosts that are out |
| [zones](zones.md) | Preferring a zone, and losing one |
| [rolling-upgrades](rolling-upgrades.md) | One cluster version, and upgrades that roll |
| [older-releases](older-releases.md) | Running beside only the last release, while every release's data opens |
| [notices](notices.md) | Writing names to all routers, and reading them from one |
| [relayed-orders](relayed-orders.md) | Reaching a host that the leader cannot |
| [room-and-cold-moves](room-and-cold-moves.md) | Reserving memory and disk, dry runs, cold moves and deadlines |
| [room](room.md) | What a mover takes for each thread, process and file, and why it dies first |
| [assumptions](assumptions.md) | Two faults that no design can bear |
| [store-state](store-state.md) | What the store replicates |
| [names](names.md) | Tasks' names in the store, the feed and the census, and DNS that never reaches the store |
| [editions](editions.md) | Changing the rules of commands while old entries replay as they first ran |
| [pinned-majority](pinned-majority.md) | Going on when one replica is dead and another reboots: the design, its model, planted bugs, and what cannot be done |
| [reverted-replicas](reverted-replicas.md) | Telling a reverted replica by its uptime |
| [returning-replicas](returning-replicas.md) | Replicas that cannot trust their disks |
| [rival-disks](rival-disks.md) | Why one bad disk never outranks a majority |
| [slow-links](slow-links.md) | Bulk data between replicas |
| [elections](elections.md) | Failing over in 500 ms without false elections |
| [cost-of-a-commit](cost-of-a-commit.md) | Fewer messages, syncs and wake-ups for each commit |
| [drain-pace](drain-pace.md) | How a drain is paced, and when a host is safe |
| [evacuation](evacuation.md) | Letting the pace follow routers and hosts, up to a whole hall |
| [safe-to-switch-off](safe-to-switch-off.md) | Keeping "safe to switch off" as a fact |
| [drain-troubles](drain-troubles.md) | Moves that fail, and drains that cannot finish |
| [schedulers](schedulers.md) | Terms and plans for the user's scheduler |
| [roll-call](roll-call.md) | One mechanism for fencing, retirement and readiness |
| [routers-out-of-reach](routers-out-of-reach.md) | Why a commit waits for a router; detours, leads and the roll call |
| [api-and-client](api-and-client.md) | One service for gRPC and JSON, and telling refused from unknown |
| [late-retries](late-retries.md) | A retry that comes after the store has forgotten |
| [shares](shares.md) | What one caller can make a replica hold |
| **Routers and hosts** | |
| [repair](repair.md) | Repairing lost packets by exact receipts |
| [one-measure-of-overload](one-measure-of-overload.md) | One load state in place of three |
| [rounds](rounds.md) | The rounds that pace packets |
| [packet-sizes](packet-sizes.md) | Letting datagrams follow the path's MTU |
| [tenants](tenants.md) | Keeping tenants apart |
| [floods](floods.md) | One tenant's flood, and its neighbours |
| [ipv4](ipv4.md) | Translating IPv4, so that its connections move |
| [routers-away](routers-away.md) | Looking for routers that are all away |
| [host-agent](host-agent.md) | The cache floor, the handoff, and finding silent nodes |
| [wire-format-2](wire-format-2.md) | Derived keys, replay windows, and room for later releases |
| [one-rule-for-routes](one-rule-for-routes.md) | Echoes and retries, in place of pings, hedges and spares |
| [lanes](lanes.md) | Forwarding on many cores, and each bottleneck in turn |
| [spares](spares.md) | The earlier way of sending an unanswered packet again |
| [idle-senders](idle-senders.md) | Bulletins, against their rivals |
| [subscriptions](subscriptions.md) | Telling only the hosts that have a task cached |
| [router-freshness](router-freshness.md) | How a router knows that it is current |
| [evidence-of-reach](evidence-of-reach.md) | Eight stalls, and why a node that lives may still be no way through |
| [replays](replays.md) | Telling a replay from a sign of life |
| [router-speed](router-speed.md) | A router's packets, start and memory |
| [one-owner](one-owner.md) | One owner for each packet: how a busy host stopped collapsing, and what is still missed |
| [shared-sends](shared-sends.md) | Quiet pairs share sends, and acknowledgements ride on them |
| [threads-under-a-hypervisor](threads-under-a-hypervisor.md) | A namespace's worker gets help while cores are idle, though it loses time |
| [load-table](load-table.md) | The load up to which the 2 s was measured to hold |
| [outlet](outlet.md) | Peers take turns at a lane that is behind, so that a request costs less as the backlog grows |
| [segments-and-connections](segments-and-connections.md) | Who may send a TCP segment again, and how fast after an outage |
| [overload](overload.md) | Failure detection that does not feed on overload |
| [retry-storms](retry-storms.md) | Retries that kept a full link full, and how hosts back off |
| **Tasks** | |
| [precopy](precopy.md) | Copying memory before the freeze |
| [freeze](freeze.md) | The fixed part of a container's pause |
| [transfer](transfer.md) | TLS over TCP against datagrams, and sharing a link |
| [pods](pods.md) | Moving pods under `kubectl drain` |
| [own-rules](own-rules.md) | Carrying a task's routes and firewall |
| [copies](copies.md) | Knowing a copy by a token and an open namespace |
| [files](files.md) | Carrying a task's files, and proving what is shared |
| [stand-ins](stand-ins.md) | Leaving a moved container to the target's runtime |
| [whole-or-refused](whole-or-refused.md) | Carrying or refusing all that CRIU omits |
| [no-second-copy](no-second-copy.md) | Moving memory without a second copy |
| [last-checkpoint](last-checkpoint.md) | Keeping the last whole checkpoint when a host dies |
| [tcp-timeouts](tcp-timeouts.md) | Why TCP's timeout is not capped |
| [streams](streams.md) | Streams that travel with their task |
| [stream-outcomes](stream-outcomes.md) | What the end of a stream proves |
| [long-freezes](long-freezes.md) | Resuming after a long freeze |
| [large-states](large-states.md) | Why a source copies large states one at a time |
| [how-many-to-freeze](how-many-to-freeze.md) | Measuring how many freezes a source can finish |
| [streaming-state](streaming-state.md) | Sending a task's state at the link's speed |
| [namespaces](namespaces.md) | Tasks that are network namespaces |
| [namespace-speed](namespace-speed.md) | One TCP stream through a namespace |
| [tcp-through-moves](tcp-through-moves.md) | Why moves broke and stalled the kernel's connections |
| [gateways](gateways.md) | Joining tasks to an ordinary network |
| [movers](movers.md) | Resident movers, and endings through crashes |
| [criu](criu.md) | Moving unmodified programs and containers |
| **Operation** | |
| [revocation](revocation.md) | Shutting one machine out, also across a restore |
| [lost-history](lost-history.md) | The census, by which the first four releases restored a store under a running fleet |
| [timelines](timelines.md) | Restoring without a census: hosts rejoin one at a time, and the store denies only what it saw |
| [continuous-backups](continuous-backups.md) | Routers keep the log, so that a restore has little to make up |
| [members-and-keys](members-and-keys.md) | Changing members and keys on running nodes |
| [hosts-rights](hosts-rights.md) | What a host may do through the API |
| [task-history](task-history.md) | Names and times in a task's history |
| [tracing](tracing.md) | How a trace asks a host |
| [metrics](metrics.md) | Metrics without a cost for each packet |
| [kubernetes](kubernetes.md) | A machine's own address, Services and IPv4 |
| [installing](installing.md) | Settings and the package |
| [sizing](sizing.md) | Where the sizing rules come from, and where the design ends |
| **Checking and measuring** | |
| [container-rack](container-rack.md) | Draining 100 real containers, and what binds |
| [fast-drains-on-many-machines](fast-drains-on-many-machines.md) | A question that starved machines left open |
| [ci](ci.md) | A CI that can fail, and does not fail by chance |
| [simulation](simulation.md) | The simulation, and the bugs that it found |
| [audit](audit.md) | The check from the outside, and what it found |
| [kernel-and-cni](kernel-and-cni.md) | What Perch assumes of UDP, TUN and CNI, and where that was wrong |
| [leads-of-0-8](leads-of-0-8.md) | Suspicions that the independent tests had no time for |
| [flaky-tests](flaky-tests.md) | Tests that failed only sometimes, and why |
| [admitted-bugs](admitted-bugs.md) | What became of each bug that only the journal or the manual admitted |
| [weakened-checks](weakened-checks.md) | A verdict on each check that had come to ask less |
| [all-scripts-at-0-8](all-scripts-at-0-8.md) | Each failure in a run of all the scripts outside CI, and the census |
| [manual-disagreements](manual-disagreements.md) | Where two pages differed about the store, and which was right |
| [benchmark-harness](benchmark-harness.md) | How the benchmark makes its faults |
| [judging-a-run](judging-a-run.md) | How a run is judged |
| [real-sockets-bench](real-sockets-bench.md) | Measuring a drain of real sockets |
| [whole-fleet](whole-fleet.md) | Fitting 40,000 hosts on one machine, and what sets the tail on many |
| [herds](herds.md) | What 10,000 cold hosts, a hot task and subscribing broke at full size |
| [against-etcd](against-etcd.md) | The comparison with etcd, and the bottlenecks that it showed |
| [third-release-figures](third-release-figures.md) | Every run of the third release, up to 10,000 hosts |
| [third-release-at-scale](third-release-at-scale.md) | The same at 40,000 and 100,000 hosts, with growth and herds |
| [third-release-beside-etcd](third-release-beside-etcd.md) | Its every run beside etcd, with the method |
| [figures-along-the-way](figures-along-the-way.md) | The figures halfway through the work on real containers and busy hosts |
| **Bugs** | |
| [independent-tests](independent-tests.md) | Each independent test since 0.5: its part, its finds, and what held |
| [record-checker-reviewed](record-checker-reviewed.md) | Whether the mended checker of clients' records is as strict |
| [who-owns-a-path](who-owns-a-path.md) | Claims on a machine's paths |
| [inventory](inventory.md) | Comparing a restored process with its source |
| [file-identity](file-identity.md) | A copy's device and inode numbers |
| [probes-in-a-freeze](probes-in-a-freeze.md) | Who answers a frozen pod's probes |
| [killed-dump](killed-dump.md) | Surviving CRIU's death |
| [edition-4](edition-4.md) | What cluster version 0.6 changes in the log |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What they cost a drain together |
| [bugs-by-cause](bugs-by-cause.md) | Every entry of bugs/, under its main cause (generated, and model-labelled) |
| [bugs/](bugs) | One file for each: who found it, how it showed, its cause, the fix, its test and its cost |
