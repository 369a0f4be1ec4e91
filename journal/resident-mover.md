# What a move costs, and the movers that are kept for the next

**The problem.** A small container's move took 1.1 to 1.3 CPU-seconds at its source and 0.7 at its target, and more with more neighbours. CRIU had a twentieth of that.
A drain started three movers for each container: for its survey, for the move's own check, and for the move. Each started the binary, parsed the kernel's types and loaded its BPF.
The targets are 0.3 and 0.2 CPU-seconds, and 1.2 for each GiB at each end. **They are missed:** see [what is left](#what-is-left).

**Method.** `perch bench` under `perf record -e cpu-clock -g`, on four cores of a busy virtual machine. *Small* is 40 containers of 16 MiB in the mix of `full-host`, at 10 requests a second each, with five targets.
*Large* is two redis of 1.2 GiB. Sampling and the crowded cores raise every figure, and the machine's speed varies by about a tenth. Each row is one run, with at most 0.2 cores stolen.
So a gain of one change is taken from the profiles, as the time in its own functions.

| Build, small | Source, s a move | Target | Drain, s | Extra MiB at the source |
|---|---|---|---|---|
| 43e0a8f8, by CRIU | 1.80 | 0.73 | 33 | 401 |
| Movers are kept | 0.96 | 0.47 | 18 | 300 |
| And cheaper looks, settings and copies, with the freeze's weights | 0.78 | 0.47 | 16 | 245 |
| The same, by standbys | 0.73 | 0.48 | 15 | 264 |
| And a cheaper start, and one check fewer | 0.61 | 0.45 | 15 | 182 |

**Before and after,** without sampling, in turns on three fresh seeds, with nothing stolen. The later build also has standbys, the freeze's weights and the host's schedule, so its stalls and drains are not this work's alone.
`full-host` and `container-rack` were not run for this.

| | 43e0a8f8 | c99a9b7b | Target |
|---|---|---|---|
| Small: source, s a move | 1.32; 1.42; 1.52 | 0.58; 0.59; 0.46 | 0.3 |
| Small: target | 0.50; 0.52; 0.59 | 0.43; 0.46; 0.39 | 0.2 |
| Small: extra MiB at the source | 370; 381; 368 | 149; 192; 193 | 128 |
| Small: drain, s | 26; 25; 28 | 17; 18; 13 | |
| Small: p99 stall, ms | 3,484; 1,997; 3,237 | 179; **1,631**; 64 | |
| Large: source, s a GiB | 3.3; 3.8; 4.0 | 2.3; 2.7; 2.8 | 1.2 |
| Large: target | 3.2; 3.7; 3.9 | 2.5; 2.9; 3.1 | 1.2 |

The stall of 1,631 ms was a JVM's, and is not explained.

## One process, or several

| Option | Verdict |
|---|---|
| One process for all checks, and a mover for each move | Built: 642459b5. It took the movers' time in a drain of 40 from 74 s to 47. The pool does that and more. |
| One process for all moves | Rejected after reading the code. A frozen task must outrank a preparation by cgroup weight, and Go cannot keep a move's goroutines on certain threads. A child for the freeze would lack the trackers, tracers and hashes of the rounds. One collection, crash or hang would meet every move. |
| A new process for each move, with the kernel's types cached in a file | Rejected on paper: the start, BPF's verifier and a cold heap remain, at about 0.1 s. It would also help programs. |
| **A pool of processes that each serve one task at a time** | **Chosen.** A mover's death, weight and notes mean what they did. |

The agent gives a mover its task over a socket, with the listener for its steps. A mover ends when that socket closes, once its task is done. So those of an agent that has been upgraded finish their moves and leave.
Programs and bare runc containers still use one up, since their supervisors wait for its end.

- **Mounts.** A mover needs the machine's as they are now, and private ones. A Go process with cgo cannot enter a new namespace. So the agent sends a detached copy of its tree, and the mover makes that its root with `pivot_root`. An idle one has an empty root, and keeps no file system busy.
  If that fails, or the machine has an unbindable mount, a new mover is started.
- **Nothing may be left of the last task.** An exit used to free whatever had been forgotten. A mover is now used again only if it has no more descriptors, goroutines, children or tracees than at its start.
  That found two leaks at once: the brake's note, and 700 open sysctls. It first retired every mover, because a descriptor's name changes with the mounts.
- **What it remembers grows stale,** so one that is a minute old gets no other task. The usual network settings are read again whenever a task has a name that they lack.
- **A target's mover is no longer in the task's network namespace,** and enters it on a thread where it must.
- **A mover that hangs** used to leave its task frozen. The agent now kills one that is silent for 8 s, or that ignores a cancellation for 25 s. The second case has no test.

## Each saving

CPU-ms for each small move, at the source unless it says otherwise.

| Change | Before | After |
|---|---|---|
| Movers are kept: all of the source's movers | 1,146 | 490 |
| The same at the target | 279 | 130 |
| Other containers' mounts are compared by file system, with no allocation, and not at all for a process with the machine's root after the first round | 86 | 26 |
| Containers' configurations are decoded once | 22 | under 2 |
| runc's state and processes are read from its file and the cgroup: five starts fewer | 76 | 44, for both hosts |
| Sysctls are opened once, without a `stat` by path | 19 | 8 to 11 |
| What is known of a program's SQLite is shared among overlays and movers | 20 | 8 |
| A start reads the kernel's types once, asks BPF for three symbols in place of searching `kallsyms`, and collects no garbage | 43 | 26 |
| The heap may grow to four times what is live | 64 | 22 |
| A drain's survey serves as its moves' own check | 72, and 10 in the agent | 36, and 5 |
| A target decodes the standby's schema once | 5 | under 2 |

**A read of two sysctls spins.** `addr_gen_mode` and `stable_secret` try the kernel's one lock on all networks, and restart the call until they get it. In one run that took 149 ms of each arrival. A question about a link now comes first, which sleeps for the same lock.

**The survey serves only among other moves,** once, for 20 s, and if it found no obstacle. The preparation still makes every check, so what is stale is the size, which a target also counts as it arrives.
Moves then began sooner, which showed two older races in the simulation. The leader gave one host's room to two tasks, and a source refused a move for room that another had only just reserved.
With both mended, 200 seeds of those scenes abort no move. In 2 of them the leader says for a moment that there is no room, since it counts an arrival twice.

**Quicker checks showed a third race:** the next try of an aborted move met the last one's namespace at the target. The Discard now clears that away.

**No gain.** "Let a task wait for a mover that is clearing up after the last" was to save starts. The source had 13 movers before and 12 after, since they are really busy at once. The next commit removes it.

## The bytes

| Build, large | Source, s a GiB | Target | Drain, s |
|---|---|---|---|
| 43e0a8f8, by CRIU | 3.5 | 3.4 | 5.1 |
| By standbys, with two copies fewer at each end | 3.2 | 3.6 | 4.9 |
| Receipts 1 ms apart (0.09 at the target), and `process_vm_writev` (0.06) | 2.9 | 3.1 | 4.4 |
| Pages are lent to the pipe | 2.3 | 2.5 | 3.5 |

**`process_vm_writev` was taken out again** ("Write a standby's pages through its file of memory again"). It marks a process as pinned for good, and that task's next move then fails whenever any thread of the machine is in that call.
The standby's own tests showed it.

Two processes that do nothing else pass a GiB in parts of 256 KiB for these CPU-seconds:

| Way | Writer | Reader |
|---|---|---|
| `write` to a pipe | 0.51 to 0.54 | 0.51 to 0.54 |
| **A copy to a ring, and `vmsplice`** | 0.18 | 0.18 |
| A ring in shared memory | 0.09 | 0.10 |

`vmsplice` needs no change of protocol, so it works beside an agent of 0.6. A shared ring would need credits and a negotiation, for 0.17 more.
**The pipe is still there.** To give the mover the connection would take the agent's bandwidth caps, its priority for frozen tasks and its fall back to datagrams along. That was not tried.

## What is left

| For each small move, CPU-ms | Source | Target |
|---|---|---|
| Copying 33 MiB: memory, pipe, TLS and socket | 70 | 75 |
| containerd, its shim, runc, and six starts of `perch-runc` at 12 ms each | 70 | 140 |
| Movers' starts, at about 150 ms each | 50 | 45 |
| Checks, twice | 60 | |
| Rounds of files, and looks at neighbours | 45 | 15 |
| Go's scheduler and collector, in mover and agent | 55 | 40 |

The split of the runtimes between the hosts is an estimate. The rest is in small parts, in the agent's packets, and in the tasks' own faults.

**A move's cost still grows with its neighbours,** by about 0.15 ms each for a look, of which a drain makes two. There is no shared view of the machine. A kept table of another's mounts cannot be trusted: Linux tells of a mount,
but not of a rename above a bind's source, which changes whose files it shows. So each look reads every container's table again.

A small program in place of `perch-runc` would save most of its 75 ms, but is one more thing to install.

## A cost to programs

`criu-move-holds-a-second-copy`, which CI does not play, allows a program's move 48 MiB at its source. It took 44 and 39 at 1d1a8b72, and takes 54 to 59 at ce5fe74e; with `PERCH_ENGINE=criu`, 51 and 53.
A program's mover now drops the kernel's types and searches for SQLite with a small buffer (45 to 51 MiB), collects its garbage sooner (43 to 48, and 48 to 54 on a later build), and opens no standby's engine.
With all that it took 37 to 48 MiB in 15 runs, and 55 in one, so the margin is gone.

## A sweep cost the square of a host's containers

An agent looks at every container that has arrived, every 2 s and after each move, and finding one container's record read them all. It now remembers where each is, and checks that.
By themselves those lookups fell from 62 ms a sweep to 0.9 with 50 containers, and from 580 to 2.6 with 140. `full-host` gives a target only 10, and did not change.

These were measured and not built, in CPU-ms for each move. A small `perch-runc` starts in 6 ms against 15, which would save 50. A survey that skipped the neighbours would save 15 among 40, and 45 among 100.
Listing a task's connections took 10 ms twice, once of them in the freeze, on a machine with many other sockets.
