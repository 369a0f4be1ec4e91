// Package scenario owns the scenario file and everything that follows from its seed: where tasks start, how popular
// they are, what each host resolves, and when each stream sends. It does no I/O beyond reading the file, and imports
// only yamlfile from the product, so every process of a run can derive the same plan by itself.
//
// # The file
//
//	name: example
//	duration: 10s
//	fleet: {hosts: 12, hosts_per_rack: 4, tasks: 600}
//	traffic:
//	  peers_per_host: 200
//	  streams:
//	    - {name: busy, count: 100, to: "rack:1", rate: 10, size: 64..4000}
//	events:
//	  - {at: 2s, drain: {rack: 1, then: kill, when: drained}}
//
// Durations are written as in Go ("200ms"), and a range as "a..b". An unknown key or an impossible value is an error
// that names its line. Racks, hosts and routers are numbered from 0. Keys with no default are required.
//
//   - "name", "seed" (default "unnamed", 0): Every random choice follows from the seed.
//   - "duration" (required): Length of the traffic. The clock starts when caches are warm and streams are open.
//   - "fleet.hosts", "fleet.tasks" (required): Tasks are spread evenly over the hosts.
//   - "fleet.processes" (default "hosts"): Processes that the hosts are spread over.
//   - fleet.hosts_per_rack (default 60)
//   - fleet.store_replicas, "fleet.routers" (default 3, 2)
//   - "fleet.zones" (default 1): Racks, routers and replicas are each dealt out to so many zones in turn.
//   - fleet.cache_entries (default the product's): Limit of each host's cache.
//   - traffic.peers_per_host (default 0): Distinct tasks that each host resolves beforehand, drawn by popularity.
//   - "traffic.zipf" (default 0): Exponent of the tasks' popularity; 0 is uniform.
//   - "traffic.transport" (default "streams"): "tcp" plays the streams on real sockets.
//   - "moves.freeze" (default "0ms"): Time that a task stays frozen on top of being copied, or a range.
//   - "moves.state" (default 4096): Bytes of state that a task carries, or a range.
//   - "network.delay", "network.jitter" (default "0ms"): One way.
//   - network.zone_delay (default "0ms"): More delay, one way, between nodes of different zones.
//   - "network.loss", "network.duplicate" (default 0): Fractions of datagrams. Far above 1% loss, chance alone breaks
//     the 2 s promise.
//   - network.hint_delay (default "0ms"): Range of extra delay on redirects, notices and bulletins, which reorders
//     them.
//
// # Streams
//
// "traffic.streams" lists groups of streams. The receiver echoes each message, and both ends check every byte.
//
//   - "name", "count" (required)
//   - "from" (default "any"): Tasks from which senders are drawn, uniformly.
//   - "to" (default "any"): Tasks from which receivers are drawn, by their popularity among those tasks.
//   - "rate" (required): Messages a second on each stream, as a Poisson process that never waits for an echo.
//   - "size" (default 200): Bytes up to 1 MiB, or a range. A message under 8 bytes is padded to 8.
//   - "active" (default always): List of ranges of time outside which the stream is open but silent.
//   - "lifetime" (default the run): The stream then closes. Another opens to a new receiver when its first message is
//     due.
//
// Tasks are selected by "any", "rack:N" (those that start there) or "hottest:N".
//
// # Events
//
// Each entry of "events" has "at" and one of these.
//
//   - "drain", with "rack", "over" (no limit on speed), "then" ("keep"), "when" ("committed"): Empties a rack. "then:
//     kill" kills each host; "reuse" also restarts it and fills it with new tasks. That happens when the store
//     reports its last commit, which is once the routers have it, or, with "when: drained", once it is reported safe.
//   - "migrate", with per_second, "tasks" ("any"), "for" (the rest): Moves single tasks at a steady rate.
//   - "hop", with "tasks" ("any"), "count" (1), "hops" (1), "gap" ("0ms"), "back" (false), "then" ("keep"): Moves
//     "count" tasks "hops" times each, waiting "gap" after each commit. "back" ends on the first host. With "then:
//     kill" or "reuse", each stop on the way is a spare host, struck when the task has left it.
//   - "churn", with per_second, "for" (the rest): Deletes tasks that no stream uses, and creates as many.
//   - "kill", with "nodes", restart_after (never), "disk" ("intact"), "reboot" (false): Kills silently. "disk" may be
//     "empty", or "old": as at the clock's start. "reboot" also loses the runtime directory and unsynced writes.
//   - "pause", with "nodes", "for" (the rest): Stops the nodes, then lets them continue.
//   - "hog", with "loops", "for" (the rest): Runs up to 1,024 busy loops, at ordinary priority, on each machine that
//     has hosts.
//   - "cut", with "nodes", "from" (everything else), "for" (the rest), one_way (false): Partitions the network.
//     one_way loses only what "nodes" send.
//
// Nodes are selected by "rack:N", "host:N", "hosts:random:N", "hosts:all", "router:N", "routers:random:N",
// "routers:all", "store:leader", "store:followers:N", "store:majority" (with the leader) or "store:all". "zone:N"
// is all the replicas, routers and hosts of a zone.
//
// No move is aimed at a rack that a drain names. A drain or hop asks again after a refusal or an abort, until the
// end.
//
// # Containers
//
// With "containers", the tasks are real programs under containerd, which keep values of 1,000 bytes. The events are "hog",
// one drain of their rack, and "kill" of "store:leader", a "router:N" or a "host:N" outside that rack, with no restart.
// A killed host is declared off 5 s later. Of "network" they take only "delay".
// "duration" is the drain's limit, and "traffic.zipf" skews the writes among containers and keys.
//
//   - "rack" (default 0): Where they start.
//   - client_hosts (default 1): Hosts that are added for their clients.
//   - "link" (default "10Gbit"): Each machine's, each way.
//   - "after" (default "5s"): How long traffic goes on after the drain.
//   - "interrupt" (default "none"): Kills the "target" or the "leader" while the largest container is being copied.
//   - "groups": Each has a "name", a "program" ("redis", "redis-aof", "memcached", "jvm", "node" or "sqlite") and a
//     "count". "data" is the size of each one's values, such as "64MiB..1GiB", and "volume" (0) that of other files in
//     its volume. Each gets "rate" writes a second on average, over its "connections" (4).
package scenario
