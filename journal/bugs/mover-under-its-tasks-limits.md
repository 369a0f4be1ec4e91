# A move or a dry run killed a program that was near its limits

**How we knew.** A stress test of 0.6 moved programs in services with limits. With 16 MiB to spare a move killed the program, and with 8 MiB a dry run did. With up to two threads to spare, the Go runtime
could not start one, and ended. `ulimit -v` of 2 GB killed three moves in four. A ring whose mapping was a page too long brought SIGBUS.

**Cause.** All four are one fault. The mover ran in the program's process 1. So it had the program's cgroups and resource limits, and its death took the PID namespace with it.
The same fact kept every gain from programs that were already running, and caused most of the code for older releases. A restored bare container had half of the fault: its parent was its mover too.

## Options

| Option | Verdict |
|---|---|
| Measure the room, and refuse | Kept only for programs that 0.6 started. A cache that fills its limit is an ordinary program, and a crash still kills. |
| Move process 1 to another cgroup for the move | Rejected on paper. Resource limits and crashes remain, and the program could grow into the room that process 1 left. |
| A mover outside all the program's namespaces, as a container's is | Rejected after reading the code, not tried. CRIU must dump from inside the PID and mount namespaces, or the images hold both, and 0.6 could not restore them. The files' carrier works by path, on any goroutine, in the program's view of the mounts. That view has the program's `/proc`, in which an outsider has no `self`. A copy of the mounts with another `/proc` gives each mount another id, by which the carrier tells them apart. |
| The mover as the restored tree's parent, which then hands it to process 1 by ending | Rejected on paper. That sends `PR_SET_PDEATHSIG`, and the tree would have the mover's cgroups. |
| **A mover that the agent starts inside the program's namespaces, with the agent's cgroups and limits** | **Chosen.** One thread of the agent calls `setns` on the supervisor's pidfd, and forks. Cgroups and limits come from the parent, and namespaces from the thread. |

So a program's mover serves one task, since a Go process has one view of the mounts. A resident mover can serve containers itself, and start this one as its child for a program.

## What stays in the supervisor

- **Starting whatever creates the task's processes:** the restoring CRIU, runc for a bare container, and a cold move's fresh start. The task inherits its parent, cgroups, limits, keyring and pipes from those.
  The staged memory is charged to the restoring CRIU, as before. That is the one part of a move under the limits that the task will have, and it is the task's own memory.
- **A cold move's stop.** A signal cannot be taken back, so a stop that ended with its mover would leave the program half stopped.
- **The recorder.** The mover asks for the record in each round. It is in the program's PID namespace, so the recorder leaves out its id from its first call to its death.
- **Signals,** which wait while a move holds the program.

The link is `net/rpc` with gob, which carries paths that are not UTF-8 and lets either end add fields. The supervisor takes the mover's descriptors with `pidfd_getfd`, so no message carries any but the first.

A supervisor is still a Go program under the task's limits. It starts twelve idle threads before the program, since the runtime dies when it cannot have one. It also collects garbage from 1 MiB.

**The first version still killed.** The supervisor copied its record and encoded it as one reply. An independent test gave a cache 150,000 files and 16 MiB to spare, and a dry run killed it.
The answer to another task's mover made the same copy. Both now read the recorder's own maps under its lock, and write them out as they go: to the mover in pieces of 256 names, through a pipe.

## A mover's death

Containers' movers could already die at the source, by the brake's notes. Programs now keep those notes too. These were missing, for containers as well:

| Death | What was lost | Cure |
|---|---|---|
| At the target, after the release | A bare container stayed stopped. Any container's sleeps ended with `EINTR`, and its blocked stop signals went. | A note at the end of the restore |
| As a sleep was carried on | The thread kept the mover's timeout in its argument's register. | The sleep has that argument, and the next mover puts it back. |
| In a program's dump | The covers on `/proc/PID` stayed in its mounts. | The next mover removes them. |
| In a bare container's cold stop | runc had forgotten the container, and nothing had its configuration. | A note before the signal. A container that is still stopping gets its signal again. |
| Just after runc had made a bare container | Nothing knew that the container was ours, and its supervisor waited for its output for ever. | The supervisor notes the id. The test of every step found this. |
| In a cold move of Podman's container | The next mover failed, since runc no longer knew the container, and stayed for ever. | The engine starts such a container, so the mover has nothing to do. The same test found this. |
| Just as the next mover began | The agent took the refused connection for "nothing to resume". | It is an unreachable mover, so Resume is tried again. |

Each test in `tests/containers` whose name has `OutlivesItsMoverAtEveryStep` learns the steps from the stamps of one move. It then kills a mover at each, at the source, at the target, and at the source of an aborted move.

**A wrong guess.** The supervisor first refused a root that was not its child. But runc ends while CRIU is still the container's parent, so every bare container's move aborted.

## Release 0.6

- **A supervisor of 0.6 stays its program's mover.** It tells its peers which files the program has used, but not which mounts it could not watch, nor which settings it read, and it has the signals and the recipe. A new mover would have to guess.
  The agent refuses its steps unless 64 MiB, 16 threads and 1 GiB of address space are left. The stress test saw moves pass with 32 MiB and with five threads. It also refuses a program whose ring mapping is too long, which it sees from `/proc/PID/mem`. Any other crash of that mover would still kill the program, but none is known.
- **An agent of 0.6 knows only the supervisor's socket.** A new supervisor answers there, and passes each step to a mover, which it starts if there is none. So going back works even in mid-move, and no cluster version is needed.

**Not measured:** what the split adds to a program's freeze. It is three calls to the supervisor, the record of files, and the notes that only containers wrote before. Each check of a program now starts a process, as a container's did.

One process for all checks of containers, with its own journal file, is commit 642459b5. It was taken out again at once, since the containers' scripts have not run with it. Cherry-pick it to go on.
