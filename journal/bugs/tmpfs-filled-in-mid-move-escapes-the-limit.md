# What a tmpfs gained in mid-move escaped its container's limit

**Found by** an independent test of volumes, with `tmpfs-filled-in-mid-move-escapes-the-limit`.

**How it showed.** A container wrote 32 MiB while it was being copied, and those were not in its cgroup afterwards.

**Cause.** A page counts against the process that allocates it. A helper in the container's cgroup wrote the first copy afresh, and the supervisor wrote the later rounds.

**Fix.** The helper stays until the restore. Before the supervisor writes to a hole, it has the helper allocate that. A small `/dev/shm` gets a helper once it has gained 64 KiB.

**Test.** `TestEveryPageThatArrivesInATmpfsIsAllocatedByItsTree`, and the script.

**Cost.** One `lseek` for each page that a later round writes, and one exchange with the helper for each new 64 KiB. That was not timed.
