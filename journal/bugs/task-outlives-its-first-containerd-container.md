# A containerd task whose first container had stopped moved wrongly, or not at all

**Found by** an independent test of the runtimes.

**How it showed.** A sidecar had joined through `/proc/PID/ns/net` of the first container. With the first stopped, a cold move left it and its files on the source, without a word.
With the first deleted, every live move aborted with "runc: no such file or directory", though a dry run passed.

**Cause.** That path ends with its process. The look for stopped members went by paths, and the first container's record has none. runc opens the path again for a dump.

**Fix.** The attachment names the container that it was made for, and the move is refused while that one is stopped, as for a stopped sidecar.
A dump gives runc a copy of its state, in which the namespace is named by the container's own process.

**Tests.** The scripts `containerd-cold-move-leaves-a-stopped-first-container` and `containerd-task-never-moves-after-its-first-container`.

**Cost.** One small file for each container, before the freeze.

**What the fix broke.** It first copied runc's state for every dump, and so aborted the moves of hosts whose `runc` is a script that adds `--root`. CI's `criu-move-shrinks-the-syn-backlog` showed that. A first mend kept the copy for every container that had joined by `/proc`, and ten tests of `perch run` still failed. Only one whose path no longer leads to its network gets it now.
