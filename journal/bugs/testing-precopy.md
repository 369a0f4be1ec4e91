# An independent test of copying ahead

**The question.** Can a move commit and be wrong, or abort and leave its task changed, now that memory and files are copied while it runs?
The tester wrote none of that code, and took the promises from docs/reference/moves.md, files.md and guarantees.md.

**The method.** Self-checking programs were moved back and forth between machines with their own files, under `perch run` and Podman. Some
keep a model of their memory or files, and change both at random during the rounds. The others ask the kernel about themselves before and after each move.
The second kind found nearly everything. **No page and no file's contents ever differed:** what broke was the state around them.

## What held

| Promise | Tried |
|---|---|
| Memory arrives exactly | Ten kinds of mapping under writes, `mremap`, `brk`, `mprotect`, `mlock`, guard pages, twelve kinds of `madvise`, holes, truncation, `pwrite` and `vmsplice`. Also `O_DIRECT`, AIO, `process_vm_writev`, forks, `vfork`, `exec`, brief threads and a throttled writer. Over 500 moves, with some cancelled and some slowed to 400 Mbit/s. |
| So do its bounds and rights | 49 layouts: aliased, partly mapped and cut shared memory, an area inside the arena, 30,000 areas, a reserve of 15 TiB, `RLIMIT_AS`. The exceptions are below. |
| Files arrive exactly | Writes, mapped writes, holes, renames, exchanges and faked times, in volumes, tmpfs and `/dev/shm`. Locks, sockets and deleted files. SQLite's integrity. |
| A fault costs time, never an answer | 40 connections checked every reply of a redis with its journal, in one run under `BGSAVE`. About 120 moves met a killed or paused agent, supervisor or CRIU, a killed leader, a cut link, dropped or reset TCP, or a cancellation. |
| A kept checkpoint restarts | Six times, from either host, with staged private and shared memory. |
| Memory limits hold | 225 MiB under a limit of 256, also forked or rewritten: the peak was 235. |
| The operator may carry on | `podman exec`, `pause` and `stop` in mid-round. `podman restart` fails then, says why, and leaves the container stopped. |
| Its own firewall moves | Interval and concatenated sets, maps, quotas, dormant and netdev tables, policy routing. |

`container-rack` at scale 0.03 held with a target or the leader killed. Beside other tests on its three cores it broke the 2 s bound both times, with stalls of 2.1 and 4.6 s, though every value was right.

## What broke

Each has a script of that name. Every fix was checked again by the tester.

| Script | What happened | Now |
|---|---|---|
| `precopy-splits-a-growing-mapping` | Registering by stale bounds cut an area, and `mremap` failed in most moves. | Fixed |
| `precopy-leaves-a-child-its-userfaultfd` | Another thread forked while the descriptor was open. | Fixed |
| `precopy-unseals-a-memfd` | A staged memfd lost its seals. | Left to CRIU |
| `criu-move-resets-memory-settings` | `mseal`, `MCL_FUTURE`, NUMA policies and KSM were dropped. | Refused |
| `criu-move-rearms-a-one-shot-watch` | A spent `EPOLLONESHOT` fired at a hang-up. | Fixed |
| `criu-move-resets-rare-socket-options` | Eleven were reset. | Fixed |
| `criu-move-mixes-up-two-fifos` | Of two with one inode number, one lost its unread data. | Refused |
| `criu-move-drops-a-small-tmpfs-acl` | ACLs, attributes and nanoseconds were lost. | Fixed |
| `criu-move-garbles-a-directory-listing` | Of 2,000 names, 329 were missed and 656 seen twice. | Refused |
| `criu-move-dooms-an-unnamed-file` | A synced `O_TMPFILE` could not be linked. | Refused |
| `criu-move-leaves-a-watch-on-the-old-volume` | inotify went deaf, where hosts' volumes share a file system. | Refused |
| `criu-move-frees-allocated-space` | `fallocate`'s room became a hole. | Fixed for whole files |
| `criu-move-uncharges-a-tmpfs` | It no longer counted against the container's limit. | Fixed |
| `renamed-directory-aborts-a-move` | Half of the moves aborted, with false reasons. | Fixed |
| `criu-move-brings-back-deleted-routes` | The default route and rules came back. | Fixed |
| `criu-move-drops-a-late-limit` | `runc update` during the rounds was undone. | The move aborts, and a drain tries again |
| `killed-dump-kills-the-task` | A task dies if CRIU is killed while its code runs in one of the task's threads. | Open. CRIU is now shielded from the OOM killer where that is allowed, which the tester did not check. |

## Seen, and not reproduced

- One `nanosleep` failed across a committed move. Over 200 further moves, with up to 100 sleepers, showed none.
- After the fix above, one `mremap` failed with `EFAULT`, in a move whose CRIU was killed. The guess was a stale bound at a shared mapping, but a program built for that showed none in 24 moves.
- After its supervisor had been killed, a target twice called a renamed directory of the task's "not the task's". The next move committed.

A later search for that `mremap`, and for the area that once [arrived write-only](../precopy.md), found neither in 160 moves of `TestRandomMovesChangeNoByte` (`-seed 77 -moves 40`), which compares every area's bounds and rights.
No area differed after a killed CRIU either, in `TestATreeIsAsItWasWheneverCRIUIsKilled`. The open `precopy-keeps-a-new-mapping-from-merging` gives the same `EFAULT`.

## Not tried

Bare runc, nginx, Go servers, zero-copy sends, swap, cgroup v2 and tasks that are not root's. containerd, the JVM and Node ran only in `container-rack`.
