# A move took memory and disk that it had not reserved

**Found by** an independent test of volumes and room, in 0.5.

**How it showed.** A program with 400 MB in shared memory, a memfd or deleted files was sized at 7.7 MiB. Its move got another task killed, on the target or the source, and reported success.
So did 400 MB of files whose path was a tmpfs only on the target. A drain also filled a disk of 128 MiB, and writes of that host's own task failed.

**Causes.**
- A size was the sum of `RssAnon`, `RssShmem` and `VmSwap`: only what some live process had touched. A container's own tmpfs mounts were not counted either.
- The engines' mover wraps every CRIU mover, and had no `Free`. The agent asked for that by a type assertion, so every disk counted as unlimited.
- Nothing looked at the room again once an arrival had been admitted.

**Fix.** `criu/size.go` counts each object that has no name once, by its blocks, and each System V segment and tmpfs. It adds the object's image at the target, and a deleted file's at the source too.
`engine.Mover` has `Free`, which the compiler now demands. Since any estimate can be wrong, a `headroom.Gauge` measures again as bytes arrive, and aborts the move while half the spare is left.

| Tried, or rejected | Why |
|---|---|
| Reserve a memfd's image at the source too | With 400 MB in one, and under 200 MB free on the source, the move committed and killed nothing. Its pages are sent as they are dumped, as shared memory's are. |
| Reserve disk for read-only mounts | A container with `-v /usr:/usr:ro` would wait for gigabytes that it does not need. The gauge covers a target that lacks them. |
| Put the gauge around the pipeline's reader | That hid its `bufio.Reader`, so a second buffer read past the first archive's end: "invalid tar header". It is inside the buffer. |

**Tests.** `TestATasksSizeHasWhatNoProcessHasTouched` and `TestArrivalsTogetherStopAtTheRoom`. The scripts `shared-memory-kills-a-task-on-the-target`, `memfd-kills-a-task-on-the-target`,
`deleted-files-kill-a-task-on-the-source`, `deleted-files-kill-a-task-on-the-target`, `files-in-a-targets-tmpfs-kill-its-task`, `drain-fills-its-targets-disk`, `dry-run-overfills-a-disk` and
`dry-run-misses-a-programs-full-data-disk` fail without the fix.

**Cost.** A target needs room for shared memory twice, even if it turns out to be copied ahead. The gauge measures once for each 64 MiB, and more often as room runs out. No format changes.
