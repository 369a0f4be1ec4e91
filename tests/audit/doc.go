// Audit checks Perch against its promises from the outside. It shares no code with the harness, and
// uses only the public packages and the perch command. journal/audit.md has its runs.
//
//	audit [-seed N]            run a cluster under faults on this machine, and judge the record
//	audit judge DIR            judge a record
//	audit host, machine, outside or scheduler  be one of the clients, on any machine
//
// # Running it
//
//	go run ./tests/audit              # about 90 s; -seed N repeats the faults and the load, not the timing
//	go run ./tests/audit -tasks KIND  # streams, sockets or criu
//	go run ./tests/audit -disks       # as root: power cuts lose unsynced writes, on loop devices
//	go run ./tests/audit -keep DIR    # keep the record and logs; they are always kept unless the run passes
//	go run ./tests/audit -only REGEXP # play only the faults with such names, five times each
//	go run ./tests/audit judge DIR    # judge a record again
//
// It needs "/dev/net/tun", and its processes die with it. Give a run on sockets four cores. On fewer the audit's own
// network may drop packets, which the judge does not know of.
//
//   - "streams", the default: Go tasks in embedded agents. Needs: Unprivileged user namespaces.
//
//   - "sockets": Namespaces on the kernel's TCP and UDP, carried by a mover built on the packages "mover" and
//     "tcprepair". Needs: Root.
//
//   - "criu": The same code as ordinary programs, under "perch run" and "perch host --mover criu". Each also checks
//     files that it keeps on its machine's own file system. Needs: The same, and CRIU.
//
// It exits with one of these:
//
//   - 0, held: Every promise was tried and held.
//
//   - 1, broken: The report names the promise and its first violations.
//
//   - 2, inconclusive: The machine was starved, or a promise was not tried.
//
//   - 3: The audit could not run.
//
// "go run" turns the last two into 1, and prints the real one.
//
// Each of the audit's own processes records when it was kept from running. A message that is late, with 250 ms of
// such delay meanwhile, makes the run inconclusive. So does any one delay of a second. Starvation never explains a
// wrong answer, or a message that does not arrive.
//
// # What runs
//
// Three replicas for an even seed or five for an odd one, three routers, six hosts in three racks, and a scheduler.
// Each is a process in a network namespace of its own, and every IP packet passes through the audit. One datagram in
// 20 arrives a second time, up to 3 s later, and one in 50 follows a copy that is cut short or has a bit flipped.
// Half of the hosts have a cache of 8 entries.
//
// 24 tasks each dial a busy stream and an idle one, and record every message and reply. Three also send messages of
// 128 KiB. On the kernel's sockets each also opens three short connections a second and sends 20 datagrams, and TCP
// has the kernel's default timers. The scheduler starts 10 moves a second, or 2 for CRIU, and often moves the same
// task again at once. It also drains one rack after another, reads, creates, deletes, restarts lost tasks, and asks
// again after each unknown outcome. At the end it reads the store's whole history back.
//
// Half of the tasks keep a name, the others take six names from each other, and short-lived tasks reuse 32 more. The
// scheduler asks every router's DNS 40 times a second, by UDP or TCP, and each task on sockets asks its agent 5 times.
//
// The last three tasks have no name, and each has a tenant of its own, which is peered with the default one. They keep
// trying to reach each other, and two of them are peered for one second in three.
//
// With "sockets" or "criu" there is also a machine with two gateways and eight outsiders, which have the same
// traffic as tasks. A task that gets an outsider's datagram becomes its client too. A ninth is outside the prefix.
//
// The rows of faults go on side by side, each in an order drawn from the seed.
//
//   - The store: The leader is killed, paused, starved, cut off one way, or removed and added again. A replica is
//     replaced, and at once it and the leader lose power. A majority is killed, paused or cut off. A minority, or the
//     whole store, loses power and returns with old, empty or damaged disks. The only running replica that had the
//     last commits returns without them. All hosts are cut off from it. A backup is restored beside it, and that copy
//     runs on.
//   - Routers: One is killed, paused, starved, or returns with an old or empty disk. One is cut off: in either
//     direction, from half of the hosts, or from the store and its peers. All lose power at once, and return with bad
//     disks. All are cut off from the store, and a host with open moves then loses power.
//   - Hosts: One is paused, starved, cut off, or killed and reused. One shares a core with four busy programs. One is
//     wrongly stated to be off while it is paused, or cut off for 1.5 or 13 s. Agents are killed under live
//     namespaces. A clone claims one's name. A drained one loses power when it is called safe, and another at its
//     last commit. Datagrams are reordered by up to 250 ms, or 1% of them are lost.
//   - Gateways: The one that has the route in is killed, six times. It starts again at once, or after up to 3.5 s.
//
// A starved node runs for 20 ms in every 100.
//
// # What is checked
//
//   - Streams deliver in order, once and whole: Each task gets each stream's messages numbered from 0, byte for byte,
//     from one epoch of its peer. No stream reaches two copies of a task.
//   - Streams end only when a task is lost: No reset, refusal or timeout, unless one of the two copies that it joins
//     died with its host.
//   - Streams resume within 2 s of a commit: Every message and its reply arrive within 2 s of when the message was
//     due to be sent, which is stricter. If the peer was lost, the sender gets an error by then. Messages of 128 KiB
//     get 10 s, and so do all under CRIU, whose freezes the audit cannot see.
//   - Traffic flows without a majority, and through every other fault: The same, for the other messages.
//   - Traffic reaches only its own task: Each message names its two ends.
//   - Tenants reach each other only while peered: No message that is sent after the end of a peering was confirmed
//     arrives, but on a host that the answer named. None passes by way of a common peer.
//   - No datagram arrives twice or damaged: Each is numbered, and checked byte for byte. The report counts those that
//     arrive.
//   - Outside connections keep the same deadlines: The checks above cover outsiders too, but that one may get a
//     datagram twice. A gateway's death excuses nothing. Each excuse lasts as long again, since an outsider's kernel
//     backs off, and all time without a router is one.
//   - Gateways pass only their prefix: No datagram passes to or from the ninth outsider.
//   - DNS never names another task: Each answer, forward, reverse or negative, was true at some time from 2 s before
//     the question. The history has every name that was confirmed, and no other.
//   - DNS answers without a majority: While any router is up, a client that asks them all has an answer within 2 s,
//     for a name that a task has and is not about to lose.
//   - A task runs in one place, and keeps its state: A task counts its steps in its checkpoint. No number is repeated
//     or skipped.
//   - An old copy is not heard after a new one: The epochs of the messages that a task gets from one peer never fall.
//   - A copy that was given up stops: It and its agent stop within 2 s of the host's return, or 13 s of its going.
//   - A task is lost only with a host: The host that last ran it had been killed or stated off. If that host had
//     released it, either host of the move counts.
//   - A drained host is empty: From when a drain or a list of hosts calls it safe until it is uncordoned, it runs
//     nothing, and the history has no task on it or on its way.
//   - A host's versions never go back: Across evictions and restarts, by the cache's observer and by reading the
//     cache before each send.
//   - Hosts hold only committed mappings: Each cached mapping is in the history. A deleted task may have a later
//     deletion's version.
//   - A router catches up before it answers: No lookup brings a mapping that had been replaced for 2 s.
//   - What was committed stays committed: The history read back at the end has every answer and watched change, and
//     adds up to the table.
//   - The history has no gap, and reuses no identifier: Watches give each revision once. An epoch survives a move.
//   - What was refused never happens: Each change in the history belongs to one request, whose answer tells of it.
//   - A request id has one answer: Some are sent again after the last fault.
//   - Calls are linearizable: Each call follows every revision known when it began. Expected versions hold.
//   - Without a majority, moves are refused: No call succeeds, also while a majority runs but lacks commits.
//   - The cluster recovers by itself: Within 20 s of a fault, every replica votes, hosts register, moves commit and
//     drains end. Time in which another fault takes the majority is not counted. A clone is refused. No node exits by
//     itself.
//
// The excuses are among those of the guarantees. A message's 2 s start again after a time in which:
//
//   - a host of either task was paused, cut off or without its agent: the one it runs on or, until its move ends, the
//     other host of that move;
//   - either task's host had no current entry for the other, and no router was up;
//   - a move's source had died after releasing the task, the move was still open, and no router was up.
//
// The time that a starved mover spends on a frozen task is taken off. A message need not arrive if the copy at either
// end died with a host. Nothing else excuses it. The report counts the excused messages. "perch host" shows no cache,
// so "criu" leaves out the three checks of caches and routers, and excuses all time without a router.
//
// "go test ./tests/audit/..." gives each check a record that breaks it.
//
// # On separate machines
//
// Run "perch store" and "perch router" as usual, in a new cluster, and these beside them. They take no orders, so
// cause the faults by any means.
//
//	audit host      --cluster KEYS --record DIR --name host0 --rack rack0 --listen 192.0.2.101:7400
//	audit machine   --run-dir /run FLAGS...                  # in the place of `audit host`, for sockets
//	audit scheduler --cluster KEYS --record DIR --hosts 6    # SIGTERM ends the load and reads the history back
//	audit outside   --cluster KEYS --record DIR --gateway 192.0.2.21:7400 --gateway 192.0.2.21:7410
//
// Give the scheduler admin.pem too, and "--dns IP:PORT" for each router. Start "audit outside" after the first move. SIGUSR1 makes it kill
// a gateway, and SIGUSR2 start it again.
//
// Stop the hosts last, and gather the files in one directory. Add "faults-1.jsonl", with a line for each fault of a
// host and each time without a majority or a router, in Unix nanoseconds. Then run "audit judge -skew 50ms DIR". Give
// the faults' times by the scheduler's clock, and as "-skew" the most that two clocks differed. An outage that is
// recorded as starting early blames calls that a majority answered. A client on a machine whose clock was set wrong
// needs "--clock-ahead".
//
//	{"Kind":"faulted","What":"cut off","Node":"host0","Start":1800000000000000000,"At":1800000004000000000}
//	{"Kind":"faulted","What":"no majority","Node":"store","Start":1800000010000000000,"At":1800000015000000000}
//
// # What it does not check
//
//   - Syncing, without "-disks". A power cut then ends the process, its connections and its runtime directory, but
//     unsynced writes survive.
//   - That a majority had saved a commit when it was answered. The audit reads no disk, and sees only that commits
//     survive.
//   - That a commit waits for a router, that a host's memory is bounded, and that no packet loops.
//   - On separate machines, the 20 s limit on recovery, and replicas or routers that exit by themselves. Poll "perch
//     status" for those.
//   - Wrong clocks, on one machine, where all share the kernel's. Set them wrong on separate machines.
//   - A gateway that is paused or cut off, upstream DNS, and how long a task's own lookups take.
//   - Limits of minutes: a stream's timeout, and how long a request id is remembered.
//   - Adding or removing a router, and retiring a host.
//   - Streams that close cleanly, packets that a move drops but a retransmission repairs, and containers.
//   - Scale, speed, limits, bad requests, roles and keys.
//   - Vouching, a restore that replaces the store, and upgrades. "tests/e2e" and "tests/upgrade" cover them.
//   - Full or slow disks.
package main
