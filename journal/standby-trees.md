# Standbys for a tree of processes

**The problem.** The standby took only containers of one process. A shell as the entrypoint, nginx, gunicorn, Apache and PostgreSQL all went to CRIU, and so did every server that is not root's on a host without `CAP_SYS_RESOURCE`, where CRIU refuses it. [standby.md](standby.md) has the engine.

## The design

**Each process has its own `Source`, `Standby`, stream and tracer.** So every kind stayed as it was written for one process.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How processes wait for each other | A round has stages. All processes go through one at once, and the tree's own kinds run between two. | Each process waiting for just what it needs. Their frames share one link, so every such wait could block the frame that would end it. |
| The link | Frames, only while several processes are at work. A lone process writes to the link as before. | Always frames. That adds a copy and a hand-over between threads to the commonest freeze. |
| Who traces a child | A thread of its own. The child is forked untraced, waits in `poll`, and is attached. | One tracer for all, which would make the target's half of the freeze serial. |
| A child that ends, runs another program, or gets another parent or session | Its standby and all below it are ended, and made again. | Following each change. No call can change a parent or a session. |
| A child that fails in a running round | It is tried again, and refuses the move only if the same run of the same program still fails after 200 ms. | Refusing at once. A child that is ending is read torn, so a shell's loop would fall back at random. |
| A child that is new since the last round | It waits a round. | Building it at once. Most are gone by then, and each costs a stop. |
| Stopping | A generation at a time, and again if any process has ended meanwhile. | All at once. A parent in `vfork` stops only when its child has gone on. |

**Forked memory.** A child that still runs its parent's program is a fork of its parent's standby, made after that has this round's pages. A page whose frame is the same in both sources is then not sent. That needs no check of writes: a frame that two processes share has not changed since their fork, which came before the parent's scan.

| Option | Verdict |
|---|---|
| Send every page, and let the target skip those that it has | Not built. Eight workers of a preloaded 1 GiB would send 9. |
| Always fork from the parent | It loses all that only siblings share, as when the parent has rewritten its heap or has ended. |
| **Fork from the parent or from the eldest sibling, whichever shares more** | Chosen. A sibling forks with `CLONE_PARENT`. |
| Give each page to whoever shares it, as CRIU's pools do | Not built. A tree that needs it, by over 8 MiB, is refused and goes to CRIU. |

Any other child is cloned with `CLONE_VM`, which costs nothing however large its parent is, and runs `execve`.

**Sessions and groups.** A stand-in with a dead leader's id begins its session or group, and ends. An orphan whose session lives elsewhere is made there by a middle process, whose end leaves it to its reaper. Groups and zombies wait for the freeze. A child is made by the thread whose child it is, so `__WNOTHREAD` and the signal at a parent's death keep their meaning. The namespace's next id is carried too, or a shell would soon see the ids of its ended children again.

**Open files.** One process makes each, and the mover hands it to the others over a socket pair, since `pidfd_getfd` in a container would need `CAP_SYS_PTRACE`. Ends of one pipe or socket pair have one maker, so no type of file knows of trees. Handing over waits for the freeze, so the rounds cannot leave two standbys with one connection.

**Shared memory.** The mover makes each object once, and the standbys map it in the rounds. The first standby allocates its pages, so that they count against the container's limit. Changes are found by hashing, in the freeze too.

**The witness** compares each process as before, now with its children and zombies. Each snapshot also lists the objects that it has met, and both ends work out from those lists which processes share what.

## Figures

A client's longest wait in ms, under containerd through the real agents: `go test ./tests/containers -run '^$' -bench TreeStall -benchtime 9x`, and with `PERCH_ENGINE=criu` five moves. The client has an open loop of 1,000 requests a second, and checks every answer. Each benchmark had four virtual cores of an AMD EPYC for both hosts and the client, and seven ran at once. Under 0.3% of the time was stolen. Each cell has the medians of three runs, and then the worst move of all.

| Server | Processes | CRIU | Standby, at first | Standby |
|---|---|---|---|---|
| redis under `sh -c` | 2 | 109, 110, 121 (137) | 21, 24, 24 (27) | 21, 22, 23 (33) |
| nginx | 9 | 242, 251, 251 (282) | 37, 41, 43 (51) | 39, 40, 41 (96) |
| gunicorn | 5 | 234, 254, 269 (340) | 48, 89, 158 (248) | 70, 83, 107 (134) |
| PostgreSQL | 16 | Refused, since it is not root's | 92, 99, 108 (152) | 80, 83, 98 (135) |
| PostgreSQL, on eight cores | 16 | | 70, 71, 74 (100) | 49, 51, 60 (68) |
| JVM, 200 threads (`BenchmarkStall`) | 1 | | 31, 31, 37 (42) | 33, 33, 36 (43) |
| JVM, 1,000 threads | 1 | | 82, 86, 87 (111) | 80, 83, 83 (118) |

The last two columns ran in turn. Between them lie four changes that were not timed apart: the files' last round and the search for SQLite take processes side by side and look at a library once; up to eight processes are worked on at once, and not four; and two of gob's types are sent ahead. Only PostgreSQL gains beyond the noise. Before them, those two searches took 26% and 12% of its source's processor time in the freeze.

**The JVMs miss their targets of 20 and 50 ms here,** and nothing was gained for them. The 18 to 21 ms in [standby.md](standby.md) are from another processor, so this run does not show whether they have become slower.

gunicorn's freeze varies widely. Its last rounds had 2 to 8 MiB, which is probably why; that was not traced further.

An idle process costs about 1 ms of processor time for both ends (`BenchmarkTreeFreeze`), a third of it the witness's. Left to try: hash shared memory beside the first stage, or track it; give the files' round the engine's list of areas; and spare a fork's unchanged areas their snapshot.

## Random moves under random kills

`TestRandomMovesOfATreeUnderRandomKillsLoseNothing` moves `testdata/family.c`, which forks for each connection and runs pipelines all the time. It drives the engine and its movers, without agents or a store. The aim was 1,000 moves. They were run in shards, four at a time, and **not as one chain**.

| Seeds | Commits | Kills | Connections | Result |
|---|---|---|---|---|
| 1186892652, 3168826275, 1673598448 | 250 each | 346 | 10,470 | Nothing lost |
| 2133957520 | Not logged; 340 s of about 480 | | | **Failed** |
| 2428634553, 3712169453, 3529501126, 936476908, run in its place with the same binary | 63 each | 101 | 3,207 | Nothing lost |

**The failure is a real fault, now listed as `round-delays-a-close`.** The program closed a UDP socket, bound its port again, got `EADDRINUSE`, and ended itself. A program that does only that met it 234 times in 258 aborted moves, and never in 8 s alone. Reading its `/proc/PID/fdinfo` in a loop had the same effect, 67 times in 3 s. So the cause is very probably the reference that the kernel's `task_file` iterator takes for each file, though it was not isolated from a move's other readers. CRIU's pre-copy uses that iterator too, and was not tried. A cure would read the table of descriptors without references until the freeze. The random program now waits up to 5 s for that port.

Beside the 1,002 commits and 364 attempts that a kill aborted, 17 were refused, and the source ran on:

- 12 did not converge, on crowded cores.
- 3 met a descriptor with no type, perhaps one that was being closed.
- In 2 the witness found a pipe in the source where the copy had another file. It was a fault in the rounds that only the witness stopped. [Both are now fixed](flaky-tests.md).

## Wrong guesses, and what tests found

- The first process that has an end of a socket pair is not always its maker, and `SO_PEERCRED` tells. The witness refused that.
- The test machines' kernel sets bit 34 of an address space's flags if the real user who made it is not root. What that means is not known, so it is reproduced and not declared. The first guess was that only a fork sets it, until PostgreSQL behind `setpriv` was refused. A child is forked by a thread with like credentials, and a standby whose flags differ runs its program again as its source's user.
- Apache maps `/dev/zero`, and under a `/dev` with `noexec` that area can never be executable. Only mapping `/dev/zero` gives the same.
- A standby that had failed could not collect its children, which stayed as zombies of the first process. An independent test met that in 5 of 45 moves, as refusals in the freeze.
- The same test found a tree that grew from 58 to 298 MiB. Its workers shared written pages of a file whose descriptor was still open, and the freeze maps such a file again in each process. The target now counts the shared pages that it copies, and refuses.
- **A wrong answer, which an independent test found.** The check for a JVM's child ran only in CRIU's stop, so a standby moved one that was under 5 s old, and the JVM could no longer end it (`standby-moves-a-jvms-young-child`).
- gunicorn turns `O_NONBLOCK` on and off for each request. A connection that was made ahead took its flags from a later reading than its version, and so could be wrong in the freeze.
- A parent loses the news that its child has been continued unless the standby is really stopped and continued. It now is, at its birth.

## Not carried

These go to CRIU: System V semaphores and queues; a child with its own namespace, or one that shares memory, a directory or a table of descriptors by `clone`; a child in a session that its parent has left, or whose leader is a zombie; a zombie that has dumped its core; a POSIX lock on a file that another process opened.
