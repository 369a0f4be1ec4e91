# Letting the movers talk to each other

## The problem

Each byte of a copy crossed six threads, two pipes and both agents, and was sealed at the packet path's priority. A stream ran at 200 to 280 MiB/s in a drain, which is hardly faster than a busy redis dirties its pages.
[copy-speed](copy-speed.md) has that measurement, and the smaller cures that failed. It puts the least that these kernels need at 4.4 CPU-seconds a GiB, for both ends.

## The design

The agents open a second connection for a move, with the conduit's port, ticket and TLS handshake. Each then gives its mover the bare socket, and a key that the session exports. The movers seal frames of 256 KiB under that key.
`internal/move/bypass` has the steps.

| Question | Chosen | The others, and why not |
|---|---|---|
| Who connects | The agents | A mover that listens needs a port, and a way into the host's network namespace. One that speaks TLS itself needs the target's private key, and copies each byte twice more. These kernels have no kernel TLS. |
| A socket that breaks or stalls | The source keeps each frame until it has arrived, and repeats the rest through the pipe | Aborting is simpler, but no move has ever failed with a connection. The frames that are kept are the sealed ones, so keeping costs no copy. |
| Caps and holds | The mover asks its agent for 2 MiB at a time, or 512 KiB under a cap | A rate for each mover cannot share one cap among moves. Waiting for the agent was 3% of a round's time. |
| What takes it | The preface | See "Not built". |
| Which format | A mark in the preface, from cluster version 0.8 | A target goes by the mark, so an upgrade may be finished in mid-move. Other movers never ask for a connection, and see no change. |

The conduit stays: it carries states, Go tasks, other movers' streams, and whatever the bypass leaves to the pipe. Lending pages to the pipe (`splice.Writer`) was deleted, since little passes there now.
That costs a move in mid-upgrade about 0.6 CPU-seconds a GiB at each host, by [resident-mover](resident-mover.md)'s figures.

## What it gains

**The machine lost 3 to 8 of its cores to the hypervisor in every run, and all ran about 2.5 times slower than usual. So the times say little, and neither the 4.4 nor `container-rack` was measured.**
One redis of 1.15 GiB was moved on four cores, which all the machines shared. The builds differ only in the bypass, with the weight described below, and ran in turn; both lack the lending of pages. CPU is from a profile of the whole drain, and includes each move's fixed costs.

| | Agents, CPU-seconds | Movers | Both | First round, s | Second round, of 28 to 40 MiB, ms |
|---|---|---|---|---|---|
| Through the agents | 17.2; 11.3; 13.2 | 9.8; 7.2; 8.7 | 27.0; 18.6; 22.0 | 26.2; 7.9; 8.7 | 1,160; 713; 105 |
| By the bypass | 5.7; 2.7; 3.3 | 12.7; 10.1; 12.0 | 18.4; 12.8; 15.3 | 20.1; 6.4; 7.3 | 1,660; 59; 59 |

So the agents do a quarter to a third of what they did, and the whole takes 31% less. The first pair ran beside a whole CI.
Against bd58ada1, which lends pages, the benchmark's own count for both hosts was 16.4 and 12.8 CPU-seconds with the bypass, and 16.1 and 22.7 without. Two more pairs, under more traffic, gave 14.5 against 15.4, and 15.7 against 19.6.
The first round was slower in three of those four pairs. Those ran before the weight was changed.

### The mover's weight

**Wrong guess:** that taking work from the agent is all gain. The agent comes before every task, and a mover has a quarter of their weight. So on a full host the copy became slower.
A mover's weight is now doubled while it has a bypass. These moved 185 MiB, with three busy loops on each host:

| | First round, s | Writes in the copy, p99 in ms, and before it |
|---|---|---|
| Through the agents | 12.3; 9.6 | 263 and 103; 229 and 130 |
| By the bypass | 14.8; 26.7 | 166 and 84; 411 and 309 |
| **And twice the weight** | 7.0; 5.2 | 244 and 184; 104 and 45 |

### What gained nothing

| Change | Result |
|---|---|
| `SO_RCVLOWAT`, so that the target is woken once for a frame (728c4be3) | The two movers switched 50,600 times for 300 MiB with it, and 50,500 without. Removed. |
| AES-128, as the conduit has, in place of AES-256 | At best 0.18 against 0.20 s a GiB, in a loop by itself. Not taken. |

### What is left in the movers

| Share of the mover's samples, % | Source | Target |
|---|---|---|
| `/proc/PID/mem`, with the target's new pages | 14 | 30 |
| The cipher | 20 | 16 |
| TCP | 24 | 13 |
| The checksum, and one copy at the target | 3 | 7 |
| Go's scheduler and monitor | 14 | 16 |

The rest is mostly the move's fixed costs. `process_vm_readv` and `process_vm_writev` would spare a copy each, but mark a process as pinned for good.

## Two bugs on the way

- **TLS read the first receipt.** The target's mover wrote as soon as it had the socket, and the source's agent was still reading the last byte of the handshake, through TLS's buffer. The bypass then broke, and the move went on by the pipe with no sign but its speed.
  `holds-copy-outlives-its-bypass` showed it in three runs of five. Each agent now says that it has left TLS. `TestABypassIsABareSocketWithAKeyOfItsOwn` fails without that.
- **A flush could wait 50 ms for a heartbeat,** if a usual receipt came just before its end. It was found by reading. `TestAReceiptIsDueAsSoonAsAFlushHasBeenRead` shows it.

## Not built

| Idea | Why not |
|---|---|
| The frozen task's state by the bypass too | The source would have to wait a round trip for its last receipt before its agent may send the connections, which is most of what a small state would gain. The agents' rules for slow links would also need its backlog. It would help a state of several MiB: one of under 4 took 102 ms on a link of 2 Gbit/s. The conduit now carries only a preface's start, so its window may be smaller than it was when a state comes. That was not measured. |
| Pausing all copies during any freeze | In the whole rack at bd58ada1, the median freeze was 48 ms with no other first copy at either host, 53 with one at its source, 56 with one at its target, and 57 to 61 with both. So 13 ms is the most to gain. A pause takes about as long to act there, and would idle the link for a twelfth of the drain. |
| A new connection after one breaks | The conduit redials, and carries the rest of that move. |
| Reading pages on several threads | Debian's kernels let only the tracer's thread at closed pages. Sealing and sending, and receiving and writing, already overlap. |
