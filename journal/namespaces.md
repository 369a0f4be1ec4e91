# Tasks that are network namespaces

The options that lost here were reasoned about, not built, unless they have numbers.

## A namespace is attached to the machine

The obvious design has the agent make the namespace. But a container runtime brings its own, a move on one machine
changes the agent, and the agent must be able to die. So whoever has the namespace makes a persistent TUN device in
it and writes one record in a directory that the machine's agents share. The agent that runs the task opens the
device, and the kernel lets only one open it. "ADD does not take ownership" then needs no code: a device that no
running task's agent reads goes nowhere.

Passing the descriptor in a move is not needed for correctness, since the target could open the device again. It
keeps the packets that the task queued while frozen.

## The MTU

A payload has 1,270 bytes and IPv6 needs 1,280. Dropping both addresses and the length gives 1,304, and leaves no
field in which to forge a source. The TUN library finishes checksums without turning a zero into 0xffff, which UDP
over IPv6 requires. This was seen in its source. A test sends all 65,536 two-byte datagrams, and loses one without
the correction.

## Nothing leaves after the freeze

Forwarding a task's packets until its checkpoint ends would save retransmissions. It would also let a move program
that leaves its process running show the peer bytes that the restored copy never sent. So the source is cut off in
both directions, and the restored socket must resend. In the example, over 20 moves on one machine:

| The restored socket | Longest stall |
|---|---|
| All unacknowledged data counts as sent. It has no round trip yet, so its timers start at 1 s. | 2.2 s |
| Its queue starts with a byte that the peer already has, so that the first acknowledgement is a measurement. | 1.2 s |
| That byte is really transmitted. | 0.47 s |

The second relied on the window probe at the end of repair mode. Logging each checkpoint showed that the long stalls
all followed two moves in quick succession. Linux answers one out-of-window packet without data in 500 ms, and does
not limit those with data.

## What an agent saves

A log of changes would need a replay rule for each. Instead the agent encodes its few kilobytes of tasks and moves
and writes them if they differ, at five points: before a report, a release, a confirmation, a start and a refusal.
The first plan saved inside every step, including those of an order. That could have saved "order applied" without
the task that the order starts, so saving now waits for the end of the orders. The floor is a file of its own, since
it rises in the middle of anything.

A test kills either agent around each write and each datagram of a move. Removing the save before the release, the
confirmation or the start fails it, and removing the floor's fails another.

## A bug: the late teardown

An old host that died between its release and the commit repeats its teardown when it returns. If the task had come
back to another agent on that machine, this removed the live device. It was found by reading the code, and
`TestField02LateTeardownSparesANewerNamespace` reproduced it. The record now names the agent that last ran the task.

## Through moves, in the third release

These are from a 32-core Xeon VM on Linux 7.3 that other jobs kept busy, so compare figures only side by side.

`go test -v ./tests/namespaces`, as root, three runs. Each program goes through 100 moves on one machine, of both
ends. Of those, 17 follow another at once, and after 10 the old host is killed. No run had a reset, a wrong byte or
a retransmission timeout.

| Program | Carried | Segments resent | Longest stall |
|---|---|---|---|
| iperf3 | 1.9 to 4.0 Gbit/s | 399 to 1,145, under 0.1% | No idle interval of 100 ms |
| curl, checked by SHA-256 | 1.1 to 1.6 GiB | 529 to 941, about 0.1% at most | 18 to 61 ms |
| redis-benchmark, 20 clients | 300,000 increments, all counted | 0 | 14 to 33 ms |

Confined to two busy cores, one redis request took 208 ms. After a freeze of 5 s,
every connection to the example carried new bytes within 130 ms of the commit.

The example also made 100 moves between two 2-core VMs at MTU 1,500, under 62 connections from a third that checked
2.3 GB of echoes. None failed. A move took 114 ms at the median, and the longest stall was 590 ms.
