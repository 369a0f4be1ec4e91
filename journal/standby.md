# A standby on the target

**State: the first engine for containers. [standby-trees.md](standby-trees.md) has those of several processes. `PERCH_ENGINE=criu` turns it off.** "How it is wired in" has that design and its figures. [separate-machines.md](separate-machines.md) has its drains between machines.

## The problem

CRIU rebuilds a whole process inside the freeze: about 60 ms for a redis, and 220 to 380 for a JVM. A study's prototype built a stopped copy on the target beforehand, kept it equal in rounds, and froze those two for 1 and 4 ms. A check of the prototype then found eleven kinds of state that it lost in silence, and that it crashed between kernels. So the order here was safety first, then shape, and speed last.

## The design

`go doc ./internal/move/standby` has the steps. These are the choices.

**Records come from BPF, by struct tags** (`iterator.go`). Four programs are loaded once for each `Engine`. The prototype built each record in a map that was shared, which allowed one reader at a time. These write each field from the stack to the iterator's output, so any number of moves can share them.

**A kind has two methods, `send` and `receive`,** and one list orders the kinds (`kinds.go`). Types of descriptor have a second table (`fileTypes`), with a file each. A kind flushes the stream when it has written, so the target works on areas while the source scans pages.

**The stream flows one way.** The target never answers: a refusal there is `Receive`'s error, and closing the stream stops the source. Two things are lost by that. The source cannot know that the target has caught up before it freezes, so a backlog in the link's buffers counts as freeze; `Converge` makes at least four rounds for that reason, which is no guarantee. And a refusal by the target reaches the source only as a broken stream, so the agents must pass on its type. A single "caught up" from the target's agent before the freeze would cure the first. Both ends compute the changes of areas from the same two lists, which is what lets the source know without an answer which pages the target has lost.

**There are four guards.**

1. A descriptor that no type claims, or an area with a flag that is not listed, is refused in every round.
2. Members that nothing carries are in `processFixed` and `threadFixed`, and must equal those of the fresh standby. So a runtime's own seccomp filter passes, and a second one does not. The memory's flags are compared whole, so a new bit is refused.
3. The finished standby was at first read back with the same programs. The witness has replaced that.
4. The `Witness` is the place for the comparison of all kernel state by BTF.

| The check's silent loss | Now |
|---|---|
| A dropped uid, `PR_SET_THP_DISABLE`, `EFD_SEMAPHORE`, a pipe's size, `TCP_USER_TIMEOUT` | Carried |
| `chroot`, Landlock, MDWE, `mseal`, `ITIMER_PROF`, a socket pair's peer | Refused in the rounds |

All are rows of `TestEachKindIsCarriedOrRefused`.

**Descriptors are made in the freeze, and only checked in the rounds.** The prototype restored them ahead, and reconnected those that changed. That needs identities for files whose kernel addresses are reused, sockets that could send keep-alives from the target, and timestamps that age. Files cannot be opened before `part/files` has delivered them anyway. The price is below, and it is the largest gap in speed.

**Repair mode is avoided at the source.** It outlasts a mover that is killed, and a program that writes to such a socket loses the data. BPF gives the sequence numbers and windows, and `MSG_PEEK` the unread bytes. Only unacknowledged data needs the mode. That is refused unless the caller gives `BeforeRepair`, which is where today's guard against a mover's death must go.

**Registers and rseq areas** were at first set in the freeze, and are now set ahead: see [standby-threads.md](standby-threads.md).

**Clocks.** A time namespace's offsets are fixed before its first process, so the preface carries the source's clocks, and the time of day by which the target corrects them for its delay. The last round carries the clocks as of the stop, and the target waits until it has passed them, or refuses beyond 100 ms. Every test's task has clocks that are 1,000 hours from its host's.

**The vDSO** at first had to have the same bytes and layout. [Another is now carried](hosts-differ.md).

## Figures

`go test ./internal/move/standby -run '^$' -bench . -benchtime 15x`, as root, on four virtual cores of a Xeon at 2.8 GHz. Each figure is one run of 15 moves, and every answer was checked. It is the time from the source's stop until the standby has been let go. **That is not a client's wait:** it has no agents, store, files, witness or real link, and omits the stop that opens the userfaultfd. It was not run in turn with CRIU.

| Task | Median ms | Worst | The prototype's median |
|---|---|---|---|
| redis | 3.4 | 4.0 | 1.0 |
| redis, 1,000 connections | 56 | 76 | 1.6 |
| JVM, 200 threads | 47 | 58 | 4.4 |
| A thread that rewrites 8 MiB without pause, over a link of 250 MiB/s | 4.6 | 7.7 | |

Those are from before the fix for files' areas. One run after it gave medians of 6.4, 75, 67 and 6.6 ms, and at worst 8.7, 89, 84 and 10. Other work shared the machine, so how much of that is the fix's cost is not known.

So only the small redis is within its target of 10 ms. The targets for the next two are 15 and 20. The connections cost 53 µs each, on one thread. The JVM's freeze has not been profiled, and its program here is another than the prototype's.

## What failed, and wrong guesses

- The iterator `task_vma`, asked for one thread and not a process, never ended on this kernel: the first test read gigabytes until its timeout. Use `peek.OfProcess` for areas and descriptors.
- `trace.OpenIn` ends a timed `epoll_wait` with `EINTR`, so even a move that was cut at its first byte disturbed the task. `OpenInRepeating` repeats the wait.
- After any stop a timed wait's registers show only `restart_syscall`. The prototype hid that by rewriting the source's registers. Here the kernel's `restart_block.fn` names the call.
- `IPV6_V6ONLY` cannot be carried for a connection. A bind to one address turns it on, and it cannot be changed afterwards.
- The first version read the source's clocks at the end of the last round. The target then waited out its whole lag inside the freeze.
- The first version ignored the preface's delay. On crowded cores that reached 143 ms, once in about 95 runs of one test, and the move was refused.
- `TestChurnLosesNothing` once found a page of a private file mapping that differed, after many clean runs. After `MADV_DONTNEED`, a write's first fault makes a fresh copy of the file's page that is still marked as protected, and a freeze can come before the second fault. A test aimed at that window failed 10 times of 10. The freeze now sends every page that the process has written in a file's area, and the test passes. Comparing hashes would send fewer.
- The first JVM was refused for two bits of its memory's flags that nobody had listed: it sets `coredump_filter`. That is refusal by default at work, and the filter is now carried.
- A dropped uid looked carried, by the program's own account. The comparison by BTF showed that its sockets belonged to root. They now get their owner.

## What was wrong at first

The first engine had no witness, began timed waits again, trusted mapped files by their paths, opened files as root, and did not compare processors. Those are mended. [standby-kinds.md](standby-kinds.md) lists what is still wrong, and what is still refused.

One trial compared thirteen of the table's rows with `internal/linux/kernelstate`, which was written at the same time. It took about 1 ms for both snapshots of a small process, and would have refused every one, for these differences:

| Difference | What to do |
|---|---|
| The identities of the network and time namespaces | The test's rig makes them unlike a runtime; try again under one. |
| `TIF_SINGLESTEP` and `TIF_FORCED_TF` in the first thread | The stub's last step leaves them until the detach. Declare them, or end that step another way. |
| An accepted connection's `skc_daddr`, `skc_ipv6only`, `sk_max_ack_backlog`, `mcast_hops`, `mcast_oif` | They are inherited from its listener or its SYN. Declare them. |
| `user_mss`, `mss_clamp` | `tcprepair` sets `TCP_MAXSEG`, and caps it at 32,767. Declare or undo that. |
| `f_cred` | Open files with the source's credentials. |
| `O_LARGEFILE` on a pipe's second end | It is opened through `/proc`. Keep both ends of one `pipe` call. |
| A timerfd's `settime_flags`, `expired`, `is_queued` | It is set by an absolute deadline, which may have passed. Declare them. |

The first tests lacked: a mover killed at random instants outside the freeze, the target's mover killed, IPv4 connections, two kernels, and two machines. Only a benchmark has a hard writer, and nothing checks that the throttle is what lets it converge.

## How it is wired in

The code is `internal/move/criu/{engine,standby_*,surroundings,outskirts}.go`. The standby is a second way through the same `Pipeline`, so the checks, the files, the rounds' pace and throttle, and the takeover from a dead mover are shared.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When the engine is chosen | After CRIU's checks, by a first round into nothing (`Engine.Check`). A dry run makes the same call. | Trying, and falling back. Most refusals last, such as a child, and would each cost a copy of the files. |
| A later refusal | The attempt aborts with the cause `fallback`. The source's mover notes why, and the store begins the request's move again. A drain tries again by itself. | Going on within the attempt. The target would need a way to answer, and a second order for its stand-in. A refusal in the freeze would leave CRIU all the memory to dump, or need the agents' protocol to go from frozen back to copying. An abort is the path that every script already tests. |
| How long a refusal is remembered | As long as that copy, and CRIU takes over at the second. | For the task's life: a refusal may be one target's, as a vDSO is. At the first: redis has a file of `/proc` open ten times a second, and one such freeze sent it to CRIU for good. |
| "Caught up" | The target's `PrepareRestore` returns only when the engine has applied every round and asks for more. The agents already wait for that. | A message from the target. It would add only that the rounds go on meanwhile. |
| What keeps the source stopped if its mover dies | The container's freezer, behind ptrace, set beside the last round. The next mover finds runc's state paused, and thaws it. | The brake's `SIGSTOP`. Its `SIGCONT` can be seen, and it wakes every thread twice. |
| What keeps the finished copy | The same freezer. The tracer lets go before the target says "restored", and `Resume` only thaws. | Staying its tracer until the release. The mover's death would then kill a copy that may be the last. |
| How the standby starts | `runc create` through the stand-in, with the source's program as the command. The mover attaches to `runc init` with `PTRACE_O_EXITKILL` before `runc start`, so that program can never run afresh. | `timeOffsets` in the configuration, which runc 1.1 lacks. The stand-in's thread makes the time namespace, and the mover mends the start time in runc's state. |
| Mounts, and IPC's settings | Compared before the rounds. In the freeze one `poll` of `mountinfo` says that nothing has changed. | Carrying them. A container that has changed them is rare, and CRIU takes it. |
| A small tmpfs, and the host's name | Sent before the rounds, and again in the freeze only if they have changed. | |
| A large tmpfs | It arrives with the files, and takes the place of runc's empty one before the exec. | A bind mount in the configuration. runc would remember it, and mislead a later dump. |
| Routes, network settings, limits, strangers in the namespace | Read at the task's turn, beside the last rounds, unless it has `CAP_NET_ADMIN` or a firewall. Stopping a task does not stop its operator, so the freeze was never exact for these. They are read again if the freeze comes over 100 ms later. | In the freeze, where they took 4 ms at the source and 1.6 at the target. |
| A signal in the freeze, with either engine | `perch-runc kill` waits from just before the freeze until the move has ended. It then sends the signal, or fails because the container has left. Before that, 9 of 250 were lost in 6 moves. | Forwarding it to the target. The runtime that sent it no longer has that container, so its `stop` would end one elsewhere. |
| The last round's way | Its first MiB leaves as it is written. All but its first datagram takes an open conduit, without waiting for the target's first answer, and the target keeps one piece that overtakes the first datagram. | Waiting for that answer, which is a round trip for every state of over one window. Release 0.6 needs it. |
| A server's sockets, in the files' round and the search for SQLite | One BPF iterator lists the other descriptors. | `readlink` on each, which took 45 and 20 ms of the freeze for 10,000 connections. |

A client's longest wait in ms, for redis under containerd through the real agents: `BenchmarkStall`, on four cores of a machine whose other cores were busy. Each row is one run, and adds to the one above.

| Change | Median | Worst |
|---|---|---|
| First wiring, without the witness (5 moves) | 23.6 | 26.4 |
| Routes, settings, limits and strangers out of the freeze; unchanged surroundings not sent; a faster scan of pages (9 moves) | 11.3 | 16.5 |
| The witness (15 moves) | 11.3 | 21.2 |
| Resident movers, weights, the early conduit, no walk of sockets, and other work on the engine (9 moves) | 9.4 | 10.2 |

The last state, measured in the same way. CRIU's runs came a few minutes after the standby's, and not in turn with them.

| Task | Moves in a run | Median | Worst | By CRIU, median |
|---|---|---|---|---|
| redis, two runs | 9 | 9.5, 8.3 | 23.4, 14.1 | 56.5 |
| redis with a quota | 9 | 9.6 | 12.8 | |
| redis under Podman | 9 | 14.9 | 20.2 | |
| redis, 1,000 connections | 5 | 12.6 | 15.2 | |
| redis, 10,000 connections | 5 | 55.1 | 61.2 | |
| JVM, 200 threads, two runs | 9 | 19.2, 17.9 | 22.4, 21.1 | 249.5 |

So the medians under containerd meet the targets of 10 ms for redis and 20 for the JVM, and the worst moves do not. One noisier run of redis had a median of 10.4 and a worst of 41.8.

The last two changes were run in turn with the code before them, twice. Reading a JVM's marks beside the scan took its medians from 19.4 and 20.7 to 19.2 and 17.9, which is within the noise. Sending one datagram in place of 64 gained redis nothing on one machine (8.3 and 8.2 before). It is for a real link, where under 512 KiB had taken 7 to 13 ms to arrive, with a round trip of 3.

Where the time goes, in ms. The first two columns are the medians of a run on one machine, and the third is one move of the rack's JVM between machines, in a drain.

| Step | redis | JVM | JVM, between machines |
|---|---|---|---|
| The agent's freeze, until the mover begins to stop the task | 0.7 | 0.8 | 2.2 |
| The stop | 0.5 | 2.7 | 15.7 |
| The last round, at the source | 3.3 | 9.2 | 21.9 |
| Until the target has it all | 0.7 | 1.5 | 8.7 |
| The target's rest of the round, and the witness | 1.5 | 2.8 | 2.9 |
| The freezer, and "restored" | 0.9 | 1.4 | 1.8 |
| The release's round trip | 0.3 | 0.3 | 3.1 |
| The thaw | 0.9 | 1.5 | 3.3 |
| All | 8.8 | 20.2 | 59.6 |

**What it was tested with before it became the default.** A mover was killed at each of 36 steps under containerd, and 37 under runc. Podman's 36 held later, in one run by hand, which CI does not repeat. The 53 scripts of containers held, and about half of their freezes were a standby's. So did the drain of a Kubernetes node, in which standbys carried two pods of five; the others had a child, an unusual socket or an unusual area. [independent-tests.md](independent-tests.md) has the faults of agents. The source's copy has been resumed as a last checkpoint. **The target's has not.** In CI the steps with a recent runc use CRIU, so both engines meet the scripts.

What went wrong:

- The carrier of files took the standby for another container that uses the task's volumes, and refused every move that had one.
- One move in five of a drain was refused because its source seemed to lack an IPC namespace. An older helper locked whichever thread it was on, and now and then left the mover's first thread in the container's.
- A task that CRIU had moved was refused for its scheduler's slice, and then for lacking a session keyring. Then it was refused for the keep-alive times that CRIU sets. All are carried now.
- `runc init` left its own `SIGURG` pending across the exec, which refused 22 of 90 tries of a Go server. With that dropped, 58 of 58 committed. No test in CI guards this.
- A wrong guess: rounds of 9 MiB in a drain's time line were taken for a JVM's mapped archive, sent again and again. They were smaller tasks' first rounds.

**A program of `perch run` still goes by CRIU.** Its standby would be the supervisor's child, with its source's id, and it has no cgroup whose freezer could hold either copy. So it needs a new call of the supervisor, which running ones lack, and the brake in the freezer's place. The interfaces are `standbyHost`, `standbySource` and `standbyTarget`.

## Speed, in order

1. The stop, and the scan of pages, on a busy source. They are most of a JVM's freeze between machines. See [standby-threads.md](standby-threads.md).
2. The files' last round. It lists the task's mappings through `/proc`, as the search for SQLite does, though the engine already has them.
3. A hard writer is not throttled between its last running round and its stop, which is at least a round trip.
4. Podman's 6 ms more than containerd's have not been traced.
5. Containers of several processes, and programs of `perch run`.
