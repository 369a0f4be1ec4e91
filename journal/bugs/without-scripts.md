# Faults that have no script yet

These were found by reading the code, or seen once. Each belongs in `tests/known/open.yaml` as soon as it has a test.

**Wrong answers**
- While memory is copied ahead, a new mapping merges with an older neighbour only at the next round, so an `mremap` across both can fail. Writes to a task's memory by a process outside it may be missed.
- Before Linux 6.1, a NUMA policy, the other memory settings that are now refused, and a lock that only a mapping holds stay behind.
- Seen once each: a `nanosleep` failed across a move, and a target called a task's own directory foreign after its supervisor was killed.

**What no design can tell**
- A router that is cut off together with a host can give outsiders a name's old holder, once a restored store has been told to leave that host behind. To the router this is an outage of the store.
- A program may open, after a move, a directory that nobody declared and in which it had opened nothing. It then sees the target's. Only hiding the machine's files prevents that, as a container does.

**Explained**
- `tests/checker`, seed 8, reported live peers that were called gone. Each had been deleted, restarted under a backup from before the deletion, and then ended under a later backup that has the deletion.
  The store's answer was that of its history. The judge now knows that order of events, and no other.

**Other promises**
- Disk is reserved only on `task-data-dir`'s file system.
- `container-rack` breaks the 2 s promise when one machine runs all of it.
- These abort every live move, and are not refused beforehand: `mlock` over a guard page, a semaphore from `sem_open`, and a large deleted file that is open in a container's tmpfs.
- With TCP blocked, or for states under 1 MiB, a transfer still slows when the delay varies.
- A revocation goes ahead if only the leader has the renewed `replica.pem`. Hosts can then fetch the key from that replica alone.
- A container with a terminal or a user namespace does not move.
- A writable mount that fanotify cannot watch must be shared, or no program of that host moves.
- If every router restarts while the store is down, DNS fails until the store is back.
- TCP can still stall 2.4 s after a long freeze, and once stalled 16 s after a freeze of over 30 s. An outside connection once took 16.4 s in the audit.

**Left by the fixes for 0.6.** All were read from the code, and not run, but for the last.
- Pods: a twin that is preempted too late to cancel, or while no controller runs, takes its pod with it. So may orphaning a StatefulSet whose pod is between hops, within 30 s of installing Perch.
  What a moved pod owns, but for pods, Jobs, ConfigMaps, Services and claims, is orphaned, and what it later creates under its old UID is collected. A connected UDP socket keeps a backend that left while `perch-services` was down.
- Restores: a rehearsal's copy wins if the fleet's host has been silent since the restore. A revoked machine is admitted until a node shows its receipt. The version stays 0.5 if no node that followed 0.6 answers.
- The store: three final refusals never reach the log, and five of the operator's calls carry no term. A watch has no event when a checkpoint's process dies, and the task is still listed with it.
  A leader that restarted in an outage counts at most 30 s of it against a deadline. A dialer's task is still lost if it crashes in mid-move.
- Keys: after a revocation, `perch run` and the runtimes' hooks are denied on a host with `host.pem` at its machine's second address.
- Processes: `SIGCONT` from outside, together with a killed CRIU; a ghost that a target's crash leaves; a blocked stop signal for one thread; inotify's `IN_ONESHOT` and `IN_EXCL_UNLINK`; real file events during a restore.
- Files: a container that starts after the last round before the freeze is not seen, nor is a stale mapping of an overwritten data file. On starved cores, a hole in a tmpfs file arrived allocated.
