# Small gaps in live moves, and their causes

**Found by** reading the code, or seen once in the tests of 0.5.

| Fault | Cause | Cure |
|---|---|---|
| A `nanosleep` failed across a move, once | A thread that goes on from any stop is first set up to call `restart_syscall`. If it is stopped again just then, nothing shows that it waits, and that call fails after a restore. The throttle makes such stops. We made that state by hand; the first sighting left no trace. | The thread is put back into its wait before the dump. |
| An outsider's write could be missed in the rounds | We had thought that such writes are not marked. They are, when the kernel takes hold of the page, so only one that is under way from a scan to the sending is lost. | Between those two, a call that needs the lock on the areas waits out `ptrace` and `/proc/PID/mem`. If the process has ever had a page pinned, and any thread of the machine is in `process_vm_writev`, the rounds are given up. |
| Memory settings were lost before Linux 6.1 | The check used iterators that need 6.1, and passed without them. | Threads' settings come from the older iterator, and areas' from `/proc` if need be. So nothing had to be refused for being unknown. |
| `mlock` over a guard page aborted the restore | CRIU locks first, and Linux puts no guard in a locked area. | The restored process unlocks, guards and locks again. |
| A deleted file of 5 MiB aborted a container's dump | Only programs were given our limit of 256 MiB. | Both are, and a dry run names a larger one. |
| A semaphore from `sem_open` aborted the dump | glibc maps it by a temporary name, links it and removes that name. CRIU's cure is a further link, made after the files have been sent. | [It is mapped again by its name](named-semaphore-stops-a-move.md). |
| A restored connection read `SO_REUSEPORT` as set | CRIU sets it to bind the connection, and does not put it back. | Its value is always carried. |
| A container's masked files showed the host's `/dev/null` | runc names them to CRIU as mounts from outside. | They are dumped as parts of the container's own `/dev`. |

**Tests.** `TestASleepIsFoundThatWasJustAboutToGoOn`, `TestAnOutsidersWriteIsNotMissed` and `TestProcShowsTheSettingsOfAreasToo`. The scripts are `criu-move-aborts-at-a-locked-guard`, `containers-deleted-file-stops-its-moves`,
`dry-run-misses-deleted-files`, `criu-move-sets-reuseport-on-a-connection` and `criu-move-changes-a-containers-masks`.

## `mremap` across two mappings is not cured

`precopy-keeps-a-new-mapping-from-merging` shows it. Linux merges neighbouring areas only if their flags agree, and tracking is a flag. So a new mapping stays apart from an older one, and an `mremap` of both fails with `EFAULT`. If it is written before the next round registers it, it may never merge.
No event tells of a mapping in a hole. Tracing every call would slow the task throughout its rounds, and a seccomp filter could not be taken off again.
Soft-dirty bits need no registration, but the test kernel is built without them. That leaves comparing all private memory in the freeze, which would lengthen every freeze with the size of its task. It was not built.

A later attempt asked whether the `mremap` could be held up, or repeated, while the mover makes the flags agree. A C program took the mover's part, on Linux 7.3:

| Just before the `mremap` | The new mapping is untouched | It has been written |
|---|---|---|
| Both are registered | It works | `EFAULT` |
| Both are unregistered | It works | `EFAULT` |

A first write gives the new area an `anon_vma` of its own while the flags differ, and such areas never merge. So a cure must stop the task at each `mmap`, or track writes with no flag on the area.
The pools of [forked memory](move-swells-a-tasks-memory.md) suggest one such way: keep a forked snapshot, and compare frames. But each written page would then be charged twice, which could kill the task at its limit.

Linux does not promise that merge. With no move at all, the same `mremap` failed in a forked child that had inherited the older mapping, and after a gap between two written mappings was filled. A mapping that grows by `mremap` is one area, and is not affected.
