// Simulate plays seeds of the deterministic simulation, and exits 1 if any breaks a rule.
//
//	go run ./harness/sim/simulate -count 10000
//	go run ./harness/sim/simulate -count 10000 -biased
//	go run ./harness/sim/simulate -seed 42 -trace
//
// # What is real
//
//   - Real: The replicated log, its files and snapshots, the state machine and the leader's driver. Simulated: Disks,
//     as "vfs.Mem".
//   - Real: Routers, the feed's encodings, and bulletins. Simulated: The feed's TCP connections, and a router's saved
//     file.
//   - Real: Host agents with their saved state, guests and streams. Simulated: The tasks, which send numbered
//     messages and echo them.
//   - Real: Sealing and parsing of every datagram and log message. Simulated: Sockets and clocks.
//   - Real: Requests, from their encoding as commands on. Simulated: The RPC layer, and the Go client's retries.
//
// Not covered: goroutines and locks, a router's parallel lanes, vouching, more than "f" bad disks, damaged files, and
// an agent that dies in the middle of a save or a checkpoint. The simulation has no CPU cost or bandwidth, so it says
// nothing of speed.
//
// # What a seed draws
//
// Each seed leaves out a random part of these, so that common faults do not crowd out rare ones.
//
//   - Cluster: 1, 3 or 5 replicas, 1 to 5 routers, 3 to 6 hosts of 1 to 3 lanes, about 16 tasks at most; caches down
//     to one entry; tiny logs; syncs of up to 20 ms
//   - Requests: Moves, several hops in a row, drains of hosts and racks with plans, pauses and cancellations, while
//     hosts join and are uncordoned and all routers die; creations, deletions, restarts, removal of routers, old
//     requests again; old hosts killed or reused at the commit
//   - Tasks: Busy or idle; messages of up to 4 KB and states of up to 20 KB, and in one seed of eight 100 KB, which
//     take turns at their source; freezes and restores of up to 1 s; checkpoints, restores and tasks that fail
//   - Network: Loss of up to 30%, delay, reordering, duplicates, replays up to 3 s later, a dead node's last
//     datagrams played over and over, late hints, the loss of one whole type of message, and partitions in one or
//     both directions. Four seeds in ten lose every bulletin.
//   - Nodes: In one seed of three, batches of up to 10 ms between flushes. Crashes, agents that restart under live
//     tasks, pauses, clocks that jump by up to an hour, a scheduler that forgets its calls or wrongly states that a
//     host is off
//   - Disks: Crashes in mid-write, power cuts that tear unsynced writes, writes that fail, and empty or old disks
//
// Some faults are aimed: they strike a move's source, target or store just as one of its messages leaves. One seed in
// four is a siege: some faults of routers and replicas last through the whole storm, and sources die soon after they
// release. Seeds from 10^12 on are biased: each is a siege, 95% lose every bulletin, 70% replay dead nodes, and most
// have one router or five. harness/sim/excuses.go has the only conditions under which a stream may wait for over 2 s.
//
// "TestOperations" plays two more kinds of seed. In one, a store grows from one replica and changes its members
// during the storm, while the first disk keeps returning as it was when alone. In the other, the store is lost in
// mid-storm and restored under slow clocks, one old disk keeps returning, and the census must find each task where it
// runs. No task is created after that restore, and no host dies.
//
// # Reading a trace
//
// Each line has the simulated time, a node and an event. Faults and commits are in capitals, "<-" is a datagram that
// arrives or is lost, and "task 4/2" is task 4 in epoch 2. Statuses, empty bulletins and the log's own messages are
// left out. "WAITED" marks the end of a wait of over a second, and "-slow 1.3s" names the seeds that have a long one.
//
//	0.121208 -          COMMITTED revision 11: move begun, task 4, host0
//	0.121302 host1        <- store0: orders for incarnation 6 from 2 [move out #11 task 4/1 at host1 v10]
//	0.121504 host1        <- host0: move 11: ready 0/0
//	0.121504 host1      freezes task 4/1
//	0.121643 host0        <- host1: move 11: chunk 0/3017
//	0.121726 host1        <- host0: move 11: restored 0/0
//	0.121726 host1      stops task 4/1: task moved to another host
//	0.121839 host0        <- host1: move 11: release 0/0
//	0.121839 host0      runs task 4/1
//
// # Writing a script
//
// A script directs the same world, and every rule is still checked at every step. harness/sim/script_test.go has the
// verbs.
//
//	direct(t, small, func(s stage) {
//		x := s.start(s.a)
//		f := s.connect(s.start(s.c), x)
//		s.withhold(to(s.c), isHint)
//		s.moves(x, s.b)
//		s.reimage(s.a)
//		s.echoes(f)
//	})
package main
