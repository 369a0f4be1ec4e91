# Faults that have no script yet

These were found by reading the code, or seen once. Each belongs in `tests/known/open.yaml` as soon as it has a test.

**What no design can tell**
- A router that is cut off together with a host can give outsiders a name's old holder, once a restored store has been told to leave that host behind. To the router this is an outage of the store.
- A program may open, after a move, a directory that nobody declared and in which it had opened nothing. It then sees the target's. Only hiding the machine's files prevents that, as a container does.

**Explained**
- `tests/checker`, seed 8, reported live peers that were called gone. Each had been deleted, restarted under a backup from before the deletion, and then ended under a later backup that has the deletion.
  The store's answer was that of its history. The judge now knows that order of events, and no other.

**Other promises**
- Disk is reserved only on `task-data-dir`'s file system. A deadline assumes 50 MiB/s for files.
- A container's own tmpfs is copied in the freeze. One with a terminal or a user namespace does not move.
- A writable mount that fanotify cannot watch must be shared, or no program of that host moves.
- If every router restarts while the store is down, DNS fails until the store is back.
- TCP can still stall 2.4 s after a long freeze, and once stalled 16 s after a freeze of over 30 s. An outside connection once took 16.4 s in the audit.
