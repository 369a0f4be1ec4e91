// Package bench owns the coordinator of a run: it starts a real cluster, plays a scenario's events as a
// scheduler and as the faults would, gathers the history and has it judged. It also owns the bench and
// demo commands. No product package imports it.
//
// # What runs
//
//   - coordinator: The command itself. It acts as the scheduler, through the public client, and applies the faults.
//   - replica, router: One process each, with the product's own runtime and a directory on a real disk.
//   - hosts: "fleet.processes" processes, to which hosts are dealt in turn. Each host has its own socket, cache and
//     journal. In a fleet of up to 100 hosts, a host with a process to itself may use every core. Otherwise a process
//     gets one core, and another for every 50 hosts, up to 4.
//   - tasks: With "transport: tcp", one for each host, which holds its namespaces and is their mover.
//   - janitor: Makes the run's directories, and removes them once the coordinator has gone.
//   - hog: The busy loops of a "hog" event, a thread each.
//
// Each is a hidden subcommand of "perch bench". Nodes run at nice -20, as in the package, where the run has
// CAP_SYS_NICE and the machine is not crowded. The report's "nice" gives what they got.
//
// On one machine each node has its own address from 127.1.0.0 up, and all have one port that the run claims, so
// several runs can share a machine. Disks are under "$TMPDIR", or "/var/tmp" if that is unset and "/tmp" is in
// memory. Journals and runtime directories are in "/dev/shm" if it has 1 GiB free. A journal takes about 120 bytes
// for each message.
//
// The kernel kills every node when the coordinator dies, even by SIGKILL. A run needs two descriptors for each
// process in the coordinator, and two for each host in a host process.
//
// Before the clock starts, every task is created, every cache is filled, every stream has echoed a greeting, the
// hosts have subscribed or none has for 5 s, and each process collects its garbage once. So a run starts as a fleet
// that has been up for a while; to see one that has not, restart the routers. When "duration" is over, nothing new is
// asked for, pauses and cuts heal, and restarts that are still due happen at once. Answers then get 5 s more than the
// longest freeze. So do echoes, and up to 30 s more while they keep coming.
//
// # Containers
//
// A scenario with "containers" drains real programs under containerd; see package containers.
//
//	sudo perch bench scenarios/container-rack.yaml --scale 0.2
//
// # Real sockets
//
// With "transport: tcp", each task that has a stream is a network namespace with a listener, and each stream is a
// connection of the kernel's TCP with its default settings. The other tasks stay in the agents' processes.
//
//	sudo perch bench scenarios/real-rack.yaml
//
// Each host has its own directory, so every move goes through the mover, which uses only the public packages. It runs
// beside the tasks, outside the agent and at ordinary priority.
//
//   - Before the freeze: Makes an empty namespace on the target, with a blank socket for each connection and for the
//     listener. A machine's movers share its kernel, and make eight at a time.
//   - In it, and so in the stall: Dumps every socket with TCP_REPAIR, sends that with the task's state, and rebuilds
//     the listener and the sockets. A task with many sockets uses up to 8 threads.
//   - After it: Closes the old sockets and the old namespace.
//
// A kill or a pause of a host does the same to its tasks. "messages.retransmitted" counts TCP's segments, and
// cpu_s.tasks the tasks and movers. A task cannot see its host's cache, so a host that can reach no router excuses
// all its streams from timing. The namespaces have no names, and go with the run's processes. Each takes about 400
// KiB, and one kernel makes 300 to 400 a second when idle. With its cores busy it makes and removes about 100, which
// bounds the drain.
//
// # How faults are made
//
// Every socket of every node goes through "harness/faultnet". Which nodes are dead or cut off is kept in shared
// memory, so a fault takes effect in all processes at once and wakes none.
//
//   - "kill": The node is marked dead, which silences it, and then gets SIGKILL. Its peers' connections see no FIN or
//     RST and new ones get no refusal. A connection is reset only when a retransmission reaches the node's next life.
//     A host's process is torn down at idle priority, unless it has namespaces. Hosts that will not return are
//     stopped at once and torn down one by one.
//   - "pause": SIGSTOP, then SIGCONT.
//   - either, on a host that shares its process: The agent is silenced and dropped, or its loop is held so that its
//     timers stop and its socket fills.
//   - "cut": Datagrams are lost. TCP data waits, and is tried again with TCP's backoff. "Everything else" includes
//     the scheduler.
//   - "delay", "jitter", hint_delay: Datagrams wait at the receiver, so one in flight outlives its sender. TCP data
//     is delayed in order. The scheduler's connections are not delayed.
//   - "loss", "duplicate": Drawn for each datagram as it is sent.
//   - "disk: old": The directory is replaced by a copy made just before the clock started.
//   - "reboot": The runtime directory is removed. If a scenario reboots any replica, all replicas hold unsynced
//     writes in memory, so every kill of one loses them. Unsynced changes of file names are not undone.
//   - "then: reuse": The host is killed, started again at its address, uncordoned, and given a host's share of new
//     tasks.
//
// Faults may overlap: a node is down until every kill of it has been undone, and likewise for pauses. Up to 64 cuts
// can be in force at once. The targets of "migrate", "hop" and "churn" are drawn from the seed, and may be dead or
// cut off; a drain's are the store's choice. "store:leader" is the replica that confirms that it leads at the event's
// time or, if none does within 3 s, the last that did. The scheduler never states that a host is switched off.
//
// # How load is counted
//
//   - "load" peaks: The most in any one second, from counters read every 200 ms. A killed replica or router loses its
//     last 200 ms.
//   - other "load" figures, cpu_s: From just before the clock starts until the last echo, killed processes included.
//     Rates are over "duration" alone. Control bytes count both directions.
//   - rss_mib_max: The kernel's high-water mark, warm-up included. A host process's includes its journals.
//   - "fleet.processes": Host processes, with those of spare hosts.
//   - "setup": Seconds that each step of the warm-up took.
//   - "queues": The most in any one replica or router, read every 200 ms: bytes in its UDP sockets as the kernel
//     counts them, a replica's goroutines and a router's held packets. host_held_kib is the agents' own high-water
//     mark. _dropped and _turned_away are totals of what found a queue full.
//   - host_drops: The packets that hosts discarded, by reason, warm-up included.
//   - slowest_host_restart_s: From a killed host's new start until it had registered, or until the end if it never
//     did.
//
// # A crowded machine
//
// Waking a process costs more than the packet that it is woken for. With over 400 hosts to a core, a run therefore
// gives up some latency so as to fit, prints that it does, and adds "crowding" to its report. This needs no root and
// changes none of the product's settings. The hosts share no state, and all the added delay is measured.
//
//   - Rounds: While the clock runs, a host process reads its sockets and runs its timers in rounds, at least
//     "--batch" apart. The default is "4ms" when crowded, and "0" turns all of this off.
//   - A machine short of CPU: Each process adds eight times its recent wait for a core to that gap, up to 20 ms in
//     all. A process with a hot host adds nothing.
//   - Cores: One for a host process, whose heap goes on huge pages. Routers on the same machine get one each, and
//     replicas two.
//
// So delay rises first, and a run fails with "stalled" only when even rounds of 20 ms do not fit.
//
// With "transport: tcp" a machine is crowded from two hosts to a core, and only this changes: while over half the
// cores are wanted, a host lets its packets wait for up to 4 ms, so that one wake-up serves several. "--batch 0"
// turns that off too.
//
// # Soaks
//
//	perch bench scenarios/soak.yaml --random-faults 10s --seed 7 --report soak.json
//
// "--random-faults GAP" adds kills, pauses and cuts drawn from the seed, of replicas, routers, hosts and racks, with
// every kind of disk. They come one at a time, last 0.1 to 4 s, and are about "GAP" apart. Only a minority of
// replicas loses its disks, and 5 s more follow a replica's reboot or bad disk. At most a tenth of the hosts are
// killed, since their tasks do not come back. The last 6 s have no fault.
//
// "--sample EVERY" adds "samples" to the report: for each role, its living "processes" and their total memory_mib
// (anonymous memory, so without the journals), "goroutines" and disk_mib. With "--random-faults" the default is 60
// samples. The processes are asked one after another over a quarter of the interval.
//
// # Profiles
//
// "--profile DIR" writes CPU profiles of the time that the clock runs, for up to 64 processes of each role on each
// machine. A killed process leaves none. Merge a role's with "go tool pprof DIR/host-*.pprof".
//
// # Several machines
//
// Put the same build of "perch" and one key on every machine, start a worker on each, and name them to the
// coordinator:
//
//		perch bench key bench.key                                    # once; keep it secret
//		perch bench worker --listen 192.0.2.7:7399 --key bench.key   # on each machine, with its own address
//
//		perch bench scenarios/rack-drain.yaml --key bench.key \
//		    --workers 192.0.2.7:7399,192.0.2.8:7399,192.0.2.9:7399 --dedicated 1 --report report.json
//
//	  - "--ports FIRST-LAST": worker; The ports for nodes, one each, UDP and TCP. The default is 10000-16383.
//	  - "--keep DIR": worker; Keeps each run's logs and disks. The coordinator's "--keep" gets only the history.
//	  - "--dedicated N": coordinator; The first N workers take the replicas and then the routers, in turn, and no
//	    hosts. By default every worker takes its share of each role.
//
// The coordinator must reach every worker and the replicas' ports. A worker serves one run at a time, and clears it
// away when the coordinator's connection ends. Both ends prove by TLS 1.3 that they hold the key. A worker takes only
// typed operations, such as "start these hosts" or "pause this router". It starts no program but its own, and its
// nodes listen only on its address and ports.
//
// Each worker's clock offset is taken from the quickest of 64 round trips, before the run and again after it. The
// report's "machines" gives each clock_offset_ms, and as clock_error_ms half that round trip plus the drift over the
// run. The top-level clock_error_ms is the sum of the two largest. It bears only on a delay whose sender changed
// machines, and on the order of events on different machines.
//
// For containers, a worker also starts the tools and servers of its own machine, or of the directory that
// "perch bench pack" made; see package containers.
package bench
