# A move made a read-only bind writable

**Found** by an independent test, by comparing a container's mounts under the two engines. It is in 0.6 too.

**How it showed.** A container had a directory bound read-only, and a part of it again at another place, as a `subPath` is. After a move by CRIU the second mount had lost `ro`, `nosuid` and `noexec`, and the container overwrote the target's file.

**Cause.** CRIU's `do_bind_mount_v2` remounts only if a mount's flags differ from those of the mount that it is a part of. But it binds an external mount from the machine's directory, which has the machine's flags.

**Fix.** After the restore the target compares each mount with CRIU's own image, remounts those that differ, and compares again (`mountflags.go`). Sending the flags as a trait was the other way: a target of 0.6 would then have refused every container, and a move from 0.6 would have stayed wrong.
A move *to* a host of 0.6 still has the bug.

**Three more of its kind.** The first fix left alone a mount that another covers, and compared only four flags. Each suspicion was then tried:

| Case | What happened | Now |
|---|---|---|
| A covered bind | It came back as `rw,relatime`, for `ro,nosuid,noexec,noatime`. A privileged container could uncover it. | No path leads there after the restore, so the target adds `MS_SILENT` to its flags in the image. They then differ from the other bind's, and CRIU remounts it. Covered mounts are read back too. |
| A descriptor or a working directory on a covered bind | The guess was that this could write there. It cannot: CRIU refuses to dump it, and the task runs on. | The same |
| `noatime`, on a part that has no other flag | It was lost. | The flags of access times are compared too. |
| `nosymfollow`, on any mount | It was lost, since CRIU does not know it. Nobody had suspected this. | The source adds it to the image. |

A standby's mounts are made from the container's configuration, and compared but for their access times, which a bind inherits from its host.

**Test.** `move-makes-a-read-only-bind-writable`.
