# A move made a read-only bind writable

**Found** by an independent test, by comparing a container's mounts under the two engines. It is in 0.6 too.

**How it showed.** A container had a directory bound read-only, and a part of it again at another place, as a `subPath` is. After a move by CRIU the second mount had lost `ro`, `nosuid` and `noexec`, and the container overwrote the target's file.

**Cause.** CRIU's `do_bind_mount_v2` remounts only if a mount's flags differ from those of the mount that it is a part of. But it binds an external mount from the machine's directory, which has the machine's flags.

**Fix.** After the restore the target compares each mount with CRIU's own image, remounts those that differ, and compares again (`mountflags.go`). Sending the flags as a trait was the other way: a target of 0.6 would then have refused every container, and a move from 0.6 would have stayed wrong.
A mount that another hides is left alone, since no path leads to it. A second reader noted that a descriptor or a working directory still could, and that a lost `noatime` is not looked for. Neither was tried. A move *to* a host of 0.6 still has the bug.

**Test.** `move-makes-a-read-only-bind-writable`.
