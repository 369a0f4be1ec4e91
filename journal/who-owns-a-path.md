# Who owns a path

Moves [joined and parted tasks](bugs/moves-joined-and-parted-tasks.md), since nothing said whose a directory is.

| Option | Verdict |
|---|---|
| One stored table on each machine, which every task enters at its start | Rejected on paper. Containers that are no tasks, and tasks of earlier releases, would never enter it, and it would outlive a crash. |
| Let each owner's own state be its entry | Chosen. A container's mounts and a program's recorder already say what it has, and end with it. Only an arrival had nothing, so it now lists its regions in a locked file. |

An arrival writes its claim under a lock on the directory of ledgers, and only then looks at mounts and recorders. It keeps the claim until its task runs, by when those show it. A program declares its volumes, and only then reads the claims. So of two that overlap, at least one sees the other.

Not every mount is a claim. Monitors, snaps and storage plugins see much of the machine, and would keep every task on it from moving. So these are left out:

- the machine's files at their usual paths, for a process that also sees the machine's whole root;
- installed files such as `/usr` or `/etc/localtime`, at their own paths;
- `/var/lib`, `/var/log` and a few more at their own paths, or read-only below a prefix such as `/host`, for what lies below them;
- on a target, any read-only mount of a common directory, for what arrives below it;
- any directory at its own path above a runtime's volume.

After the first look, the mounts of processes that have the machine's root are left out too, since runc and CRIU mount the task's files there.
