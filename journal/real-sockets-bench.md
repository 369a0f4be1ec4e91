# Measuring a drain of real sockets

The headline had been measured only with Go tasks of 4 KiB inside the agents. The user's tasks are containers on the
kernel's TCP, where a first trial stalled for 1.1 s. `transport: tcp` makes that the benchmark.

## The load

| choice | taken | why |
|---|---|---|
| A process for each task, or for each host | For each host | `real-rack.yaml` has about 6,800 tasks with streams. That many Go processes would measure the machine's scheduler. A namespace costs one descriptor. |
| Go's `net`, or raw sockets | Raw, with one epoll set and a timerfd | Go's timers are late by up to 1 ms, which would count as delay, and a frozen task must stop touching its sockets at one instant. One lock does that. |
| `TCP_NODELAY` | Not set | The definition says default settings. |
| Sockets copied ahead of the freeze | No | `tcprepair` allows it, but CRIU cannot, and the definition counts the rebuilding in the stall. Only the empty namespace and blank sockets are made ahead. |
| One thread for a move, or several | Up to 8 | With a Zipf exponent of 1 the hottest task holds an eighth of a group's streams, 750 to 1,700 connections. At 37 µs to dump and rebuild each, it alone would decide the p99. |

The schedule and the checkpoint's hash are shared with the Go tasks (`load.Schedule`, `Script.Save`), so the two
transports play exactly the same messages.

## Bottlenecks, in the order that they were met

**Making namespaces was quadratic.** The 3,000 of `tcp-rack.yaml` took 75 s, and 135 s on 12 cores, where 7 s was
expected. The guess was the kernel's network lock. `perf` showed 68% of all time spinning under `proc_sys_compare`: every
namespace's `/proc/sys/net/ipv4` is a directory entry with the same parent and name, so all share one hash chain, and
comparing each takes a global spinlock. Perch opened three such paths for each namespace. One is now opened only if adding
the address is refused. The others go through a procfs that the process mounts for itself, whose chain holds only that
process's namespaces. Set-up fell to 9 s. Not writing `tcp_max_tw_buckets` at all was simpler, but leaves room for only
2,048 sockets in TIME_WAIT, which the replay of handshakes needs.

**The freeze waited for the kernel's network lock.** Freezes took 1 to 3 s between *frozen* and *restored*. Sampling the
stacks of blocked threads showed 900 waiting for that lock, 170 of them in agents' TUN ioctls, though only the making of
namespaces should need it. To enter a task's namespace, the agent asked the device for it (`TUNGETDEVNETNS`), inside
every freeze, and every TUN ioctl takes the lock. It now asks once, when it opens the device. The median freeze of a
600-task drain fell to 3.4 ms.

**Every move prepared at once.** The first half second of a drain took every core. Sources now take turns to prepare.

**The hottest task.** 1,660 connections took 35 ms: 8 to 19 to dump, and then 15 to 20 to rebuild. `perf` showed no
contention, only 78 ms of CPU. Sending each 24 sockets as soon as they are dumped overlaps the two, and gave 22 ms.

**Waiting for an address cost more than the move.** After adding an address, the mover polled every 200 µs until the
kernel had made it local. The kernel does that on an ordered work queue, one address for the whole machine at a time, each
behind the full queue for the lock. The polling was 16 of a mover's 45 ms of CPU for each move. Adding the local route
ourselves took that 45 ms to 8.

**One machine is full before the drain starts.** The traffic alone is 130,000 packets a second among 360 processes. Each
packet costs a host 80 to 160 µs and no function stands out: nearly every packet is a wake-up with cold caches, and 32
virtual cores appear to be 16 real ones. This kernel also [packs threads onto few cores](lanes.md), so they queue while others idle. A drain then tips it over, and a hot host's socket overflows. On an idle 32-core machine,
with `real-rack.yaml` cut to 20 s, three seeds each:

| build | worst group's p99, ms | moves a second |
|---|---|---|
| With the fixes above, but for the local route | 861, 5,644, 8,008 | about 70 |
| With that too | 1,274, 4,803, 6,787 | about 60 |
| And rounds from 500 wake-ups a second, no polling, four namespaces at a time, and huge pages | 892, 285, 447 | about 80, with pauses |

The four were tried together, so their shares are not known. The first three were kept, the first two only while the
machine is crowded, so that an idle one keeps its round trip. Huge pages were not, since `perch host` does not use them. On 12
cores, a fifth of the scenario went from 89 and 93 ms to 49 and 47. The pauses, of up to 10 s, were not explained. One
suspect was removed: a struck host used to be torn down at idle priority, and closing its devices takes the lock.

**On several machines the drain was too fast.** Eight VMs of 8 cores drained the rack in 5.9 s, at up to 940 moves a
second, with a p99 of 372 and 389 ms. `over: 8500ms` gave 89 ms. Slowing the starts only once sources had eight moves
open (3afaefe) had not helped there, because a window opens until something is saturated. The store now spreads a drain of
namespaces over 8 s: 66, 125 and 83 ms. What is left is mostly the freezes of the few tasks with hundreds of connections, 25 to
75 ms at ordinary priority on busy machines.

## The hottest task's freeze

One task with 2,400 connections and 6,300 messages a second, moved seven times among 102 hosts on 24 cores, with a timer around each step and `perf` running:

| change | freeze, median ms | what showed it |
|---|---|---|
| | 38.5 | |
| Blocks that start at 8 KiB, and blank sockets made ahead | 22.4 (16.9 without `perf`) | The restore began only when the dump had ended. Both ends of the stream passed on whole blocks of 256 KiB, so the mover's care to send early was wasted. `socket` and `epoll_ctl` took 42 of a restore's 110 ms of CPU, the second mostly spinning on one lock. |

Listing the sockets took another 4 to 5 ms of the freeze, and now leaves the established ones out. That needs a list of the listeners, whose table is the whole machine's, and took every small task's gathering from 0.2 to 2.8 ms. So only a task with 1,000 connections goes that way.

## Moves that waited open

On one machine the store opened all 3,000 moves in 8 s, and the kernel made 100 namespaces a second. So the median move was open for 17 s. Senders twin their
packets for as long as a move is open, and a stall is the longest delay in that time. A source now tells the store when it has a queue, and gets no more until that clears.

That was not enough. The sources' limiter looks for jobs that slow each other, and one source's second job adds only a sixtieth to a queue that the whole rack shares. So preparations are
compared with the quickest one. The median move is now open for 1 to 1.5 s on one machine. The price: preparations that vary widely in length and share nothing overlap less than they could. A test then showed that equal ones of 15 s went only two at a time, so the limit doubles while none takes a quarter longer than the quickest.

Tracing the sleeps showed three waits for RCU in each move, all under the network lock: the maker's close of the new device, the loss of its carrier, and the old device's close.
The maker now passes its descriptor to the agent, which leaves the last.

## Why one machine is full

A packet costs its two hosts about 110 µs here, and no function has 3% of that. These virtual machines empty a core's cache at each sleep, and a line then costs about 200 ns.
Three quarters of the scenario on 24 cores, with no drain, changed from outside while it ran:

| | hosts, cores | tasks, cores | tasks waiting for a core |
|---|---|---|---|
| As it is (twice) | 13.5; 12.9 | 5.0; 4.9 | 11.6; 9.0 |
| Each host and its tasks pinned to four cores; to one | 11.7; 11.3 | 4.3; 3.7 | 11.6; 21.4 |
| Heaps on huge pages | 12.0 | 4.6 | 6.1 |

Pinning saves less than it adds in waiting. The whole scenario on 32 cores, one run each on one seed. The hypervisor's withholding varied so much that only the second and last rows compare:

| | worst p99, ms | drain, s | hosts' CPU, s | withheld, s |
|---|---|---|---|---|
| Rounds of 1 ms | 2,355, and promises broken | unfinished | 591 | 153 |
| 2 ms | 134 | 26.2 | 500 | 16 |
| 2 ms, huge pages, fewer threads for the store | 61 | 33.6 | 528 | 112 |
| 2 ms, agents at ordinary priority | 129 | 32.4 | 537 | 70 |
| 2 ms, short time slices for tasks | 111 | unfinished | 514 | 191 |
| 4 ms, eight namespaces at a time | 94 | 23.1 | 403 | 15 |

Longer rounds help only because 180 agents share the machine. On a real host they would add delay and save a few percent of one core. So the rule that started rounds
early on a crowded machine left the product, and the benchmark now asks for rounds of up to 4 ms, and says so.

With that, eight namespaces at a time drained the rack in 17.3 s with a worst p99 of 166 ms, and four in 20.9 s with 143. The hottest task's freeze decides it: 17 ms on an idle machine, and 100 to 120 here.
Three more runs had huge pages and fewer threads for the store. Each drain stood still for 5 s or more and did not finish, as in the earlier trial of huge pages. The cause was not found.

**Wrong guesses.** That the lock on nested epolls stalled the hosts: tracing found no wait for it worth listing. That eight machines were separate enough: one with the hottest task and 25
other hosts was full, and its mover, at ordinary priority, took 260 ms over a dump of 8.

## Nagle's algorithm

On 60 machines, with one source each, every group's p99 was under 17 ms but `rapid`'s, at 54. Its slow messages waited 40 ms exactly. With default settings each end has one small segment in flight, and its
acknowledgement rides on the reply. One bare acknowledgement lets two segments cross, and each end then waits for the other's delayed one. A move caused that in two ways: a restored socket acknowledged at once, and
the thaw repeated data that the peer had.

| `rapid`'s stalls on 60 machines, scenario cut to 16 s | median, ms | p99, which is the worst of 25 to 30 |
|---|---|---|
| Before | 29.6 | 54 |
| **Carry `TCP_QUICKACK`, and leave out data that the held packets acknowledge** | 13.6, 14.9 | 51, 44 |
| Hold back for 20 ms all data that had left the source once | 15.6, 15.7, 19.4 | 61, 36, 55 |
| The chosen one, with `TCP_NODELAY` on the tasks' sockets | 11.6 | 17.6; the other groups had up to 38 in that run |
| No move at all | 14.1 | 60 |

Holding back gained nothing, and data that really was lost no longer went out at the thaw, which a test requires. What is left also happens without a move. An agent could break the wait by provoking an
acknowledgement, but would then be tampering with connections that nothing has disturbed. CRIU does not carry `TCP_QUICKACK`, so its tasks get only the second half.

Traces of every `rapid` segment, on 21 machines and with 80 moved ends, found one such wait. It followed a stall long enough for 13 messages to fill a segment, which Nagle's algorithm lets
pass, so that two were in flight. None came from the thaw's own acknowledgement, so delaying that was not built. 135 more stalls on 4 machines had none. What `rapid` pays every time is two round trips, since a message
waits for the echo before it. A host with over 2,000 wake-ups a second works in rounds of 1 ms, which makes those 8 ms, under CUBIC as under BBR. Pacing was the wrong guess.

## What a freeze must cost

A socket took 24 calls to dump and 17 to restore. With cold caches a restore was 20 µs: `connect` 27%, `bind` 8%, and options 45%. Only `bind`, `connect` and seven options cannot be avoided.
For the hottest task's 1,700 sockets that is about 25 ms of CPU to restore, or 3 ms on 8 cores, beside a dump that overlaps it. Two round trips and the agents' steps add 3 more. With 24 cores for both ends, the freeze was 8.9 ms:

| ms after the freeze | 0.5 | 2.2 | 4.1 | 5.1 | 7.3 | 8.1 | 8.9 | 10.0 |
|---|---|---|---|---|---|---|---|---|
| | dumping | restoring | dumped | gathered | restored | unpacked | released | packets flow |

| change | freeze, median ms of each run | |
|---|---|---|
| None, on 8 cores for both ends | 25.0, 16.2, 20.7, 17.1 | |
| 23 calls and 12, and no thread enters the namespace | 22.4, 17.2, 15.0, 15.9 | Kept. The two were not measured apart, and the gain is about as large as the noise. |
| That, on 4 machines | 17.5, 16.9, 16.7 | |
| And a first window of 256 chunks in the place of 64 | 15.6, 18.1, 17.3 | Left out. The copy's round trips were the wrong guess. |

A higher priority for the mover was not tried here, because the scenario's definition gives it an ordinary one. [For CRIU](criu.md#what-did-not-help) it gained little.

On 61 machines of 8 cores at 509113f, `rapid`'s p99 was 38.8, 25.1 and 19.8 ms, and no other group's passed 18.8. Each was a move of its receiver, which stopped for 25, 17 and 12 ms. So the seed decides:
the target is met unless one of the 20 streams ends at a task with many connections. From the mover's last socket to the thaw took 5 to 10 ms there, against 2 on one machine. That part has not been taken apart.

Three quarters of the scenario on 24 quiet cores drained in 7.9 s, with a quarter of the CPU idle. `rapid` had a median stall of 47 ms and a p99 of 56, and the other groups up to 37. With `--batch 0` those
were 15, 54 and 41, in one run each. So the benchmark's rounds of 4 ms cost `rapid` its whole budget, and pay only on a machine that is full.

## The benchmark's rounds, on a quiet machine

One run without rounds had given 96 ms in 14.3 s, which suggested that they did harm. It was luck. These are the whole scenario on a machine of 32 cores that ran nothing else,
at d835ab8, with the same three seeds in each row and the rows in turn.

| rounds | namespaces made at once | worst group's p99, ms | drain, s | hosts' CPU, s |
|---|---|---|---|---|
| **Up to 4 ms** | 8 | 128, 102, 109 | 14.5, 23.1, 16.6 | 367 to 411 |
| Up to 1 ms | 8 | 119, 79, 81 | 21.5, 23.8, 19.7 | 485 to 496 |
| None | 8 | 1,890 with the promise broken, 390, 161 | 25.9, 24.4, 22.7 | 575 to 591 |
| None | 4 | 288 and unfinished, 184, 96 | 35.7, 34.6, 24.8 | 579 to 593 |

With rounds, the worst stall is always the hottest task's freeze, 72 to 107 ms where an idle machine takes 9. Shorter rounds trade a fifth of the stall for a quarter more CPU and a later end, and leave
less margin on a slower machine, so 4 ms stays. With builds and tests running beside it, the same scenario took 27 to 40 s in four runs. One did not finish, and one without rounds broke the promise.

## Tried and left out

| idea | result |
|---|---|
| Tasks that look at their sockets at most every 1 or 2 ms | No less CPU, in runs on a busy machine. |
| Letting old namespaces go together every 2 s, so that the kernel removes them in batches | 600 moves in 3.9 to 5.9 s, against 3.6 to 5.8. With twelve made at a time, 3.6 to 5.2. |
