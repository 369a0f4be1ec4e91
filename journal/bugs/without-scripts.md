# Faults that have no script yet

These were found by reading the code, or seen once. Each belongs in `tests/known/open.yaml` as soon as it has a test.

**Wrong answers**
- While memory is copied ahead, a new mapping merges with an older neighbour only at the next round, so an `mremap` across both can fail. Writes to a task's memory by a process outside it may be missed.
- Copying files fires the task's own `IN_OPEN` and `IN_ACCESS` watches. Room that was reserved for part of a file is not kept.
- A task's address labels and proxy neighbours stay behind. Before Linux 6.1, so do a NUMA policy and the other memory settings that are now refused.
- After a move, a connection that CRIU restored reads `SO_REUSEPORT` as set, and a container's masked files show the host's `/dev/null`.
- Seen once each: a `nanosleep` failed across a move, and a target called a task's own directory foreign after its supervisor was killed.
- A restarted gateway may confuse the IPv4 aliases of two tasks that were created after a restore, for one pair in 67 million.

**What no design can tell**
- A router that is cut off together with a host can give outsiders a name's old holder, once a restored store has been told to leave that host behind. To the router this is an outage of the store.
- A program may open, after a move, a directory that nobody declared and in which it had opened nothing. It then sees the target's. Only hiding the machine's files prevents that, as a container does.

**Explained**
- `tests/checker`, seed 8, reported live peers that were called gone. Each had been deleted, restarted under a backup from before the deletion, and then ended under a later backup that has the deletion.
  The store's answer was that of its history. The judge now knows that order of events, and no other.

**Other promises**
- Disk is reserved only on `task-data-dir`'s file system. A deadline assumes 50 MiB/s for files.
- `container-rack` breaks the 2 s promise when one machine runs all of it.
- These abort every live move, and are not refused beforehand: `mlock` over a guard page, a semaphore from `sem_open`, and a large deleted file that is open in a container's tmpfs.
- With TCP blocked, or for states under 1 MiB, a transfer still slows when the delay varies.
- A revocation goes ahead if only the leader has the renewed `replica.pem`. Hosts can then fetch the key from that replica alone.
- A task that takes its link down and up has no IPv4 until its agent restarts.
- A container with a terminal or a user namespace does not move.
- A writable mount that fanotify cannot watch must be shared, or no program of that host moves.
- If every router restarts while the store is down, DNS fails until the store is back.
- TCP can still stall 2.4 s after a long freeze, and once stalled 16 s after a freeze of over 30 s. An outside connection once took 16.4 s in the audit.
