# Room for a move, and what a wrong guess costs

**Problem.** A move reserved 64 MiB for its mover whatever the task had, a check reserved nothing, and nothing held either to that. When a host ran out, the kernel killed its largest process, which was a customer's.
Four scripts showed it: see [the bug](bugs/room-was-a-guess-that-nothing-enforced.md).

## What a move takes

These are the peaks of anonymous, shared and kernel memory in each host's cgroup, in MiB, sampled every 50 ms in one move on four shared cores. The target's figure includes the copy.

| The container has | Its own | Source, by standby | Target, by standby | Source, by CRIU | Target, by CRIU |
|---|---|---|---|---|---|
| Nothing much | 0 | 32 | 37 | 22 | 30 |
| 8,000 threads | 212 | 459 | 342 | Refused for its stall | |
| 300 processes | 27 | 249 | 228 | Refused for its stall | |
| 60,000 mappings | 11 | 149 | 92 | 138 | 87 |
| 10,000 Unix sockets | 23 | 128 | 81 | 68 | 90 |
| 100,000 empty files | 47 to 109 | 623 | 324 | 508 | 319 |

`criu/size.go` has a cost for each of those, rounded up from the dearer engine. Threads, processes, mappings, descriptors and page tables also add to the task's own size.
The cgroup's count of kernel memory would be more exact, but it includes the cache of names, and a program of `perch run` has no cgroup of its own.

## How a mover is held to it

| Option | Verdict |
|---|---|
| A memory cgroup for each mover, limited to its reservation | Not built. That cgroup would also be charged for the task's files in a tmpfs, for dirty pages of its files on a disk, and for CRIU's images. Each would need a forecast of its own, and each low one would abort a move on a host with plenty of room. |
| `GOMEMLIMIT` at the reservation | Not built. It is only a goal, and a mover near it would collect garbage throughout a freeze. |
| **The highest OOM score for the mover and its standbys** | Chosen. It costs nothing until the host is out of memory, and then the kernel takes the move first. A mover's death was already an abort, and kills its standbys. |
| **A mover that has grown large watches its host** | Chosen too. A pod without a request also has the highest score, and the kernel would take the larger. So a mover of over 64 MiB kills itself when only a quarter of the host's spare is left. |

So a mover may exceed its reservation while its host has the room. It has the ordinary score again once its copy is finished, and while it resumes or ends a task, since a stopped task then waits for it.
A standby gets its source's score as the freeze begins. The score is also the only guard where a limit covers the containers and not the mover, as kubelet's does.

## Checks

A check finds the task's size, so it comes before any reservation. It now needs 64 MiB free, or an idle mover. Several run at once only while 256 MiB would be left beside them, since each leaves an idle mover, and those had taken the room that the moves then lacked.

## What is left

- CRIU's restorer has the ordinary score, since the restored task inherits that. Only the reservation and the gauge on the arriving stream guard that engine's target.
- Nothing is reserved for the bytes that wait in a task's sockets and pipes, which a standby's mover holds several times over.
- A mover that was killed is reported as one that does not answer. The agent's log has its last line, if it killed itself.
