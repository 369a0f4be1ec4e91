# `podman cp` wrote to a container that had already been copied

**Found by** an independent test of the connectors.

**How it showed.** `podman cp` exited 0 in the freeze. The file was not on the target, and the source's layer was removed. The script is `move-loses-a-file-of-podman-cp`.

**Cause.** That command calls no runc. It enters a running container's mount namespace, or mounts the layer of one that has ended. Nothing guarded either after the last round of files.

**Options.** These were judged from Podman's source, of 4.3.1 and 5.8, and only the last was built.

| Option | Result |
|---|---|
| Make the container's mounts read-only for the freeze | The kernel refuses that while a file is open for writing. |
| Hold Podman's lock until the container is removed | It takes one more `podman` before each freeze. `podman rm` needs that lock too, and a waiting copy would get it first. |
| Cover the namespace's root with an empty mount | Both engines read the table of mounts in the freeze, and a mover that died would leave the cover. |
| **A lease, and then a seal** | Chosen. |

**Fix** (`podman/copies.go`). Podman opens the mount namespace, reads the bundle's `config.json`, and only then enters. So the agent takes a write lease on that file before the freeze, which stops new copies, and waits until no `podman` has the namespace open. A lease ends with its holder.

If the move commits, the agent seals the old copy before it is killed. Podman's mount of the layer becomes read-only, a file takes the place of the overlay's work directory so that no later mount succeeds, and each volume is covered by a read-only mount of itself. The waiting copy then fails. If the move aborts, it goes on.

A cold move has stopped its container before the last round. So after that round the agent makes the layer and volumes read-only, and aborts if any file there has changed since the stop. An abort makes them writable again.

**Wrong guess.** I took a cold move for safe, since I thought that Podman's cleanup held the container's lock meanwhile. The move's own exec session makes that cleanup give up.

**What is left.** A copy can still be lost in these cases:

- It is given on the target, before a move that then aborts. See below.
- The storage driver is not overlay, and the copy comes after the old copy's end.
- The agent restarts in the freeze, or the freeze outlasts the kernel's `lease-break-time` of 45 s, and the move still commits.

By Podman's source, a container that shares its pod's PID namespace should escape the lease too. Two tries of that under 4.3.1 lost nothing.

**On the target,** Podman lists the container from the start of the copy. The test of random commands found that a `podman cp` there succeeds once the stand-in has entered the restored container, late in the freeze. If the move then aborts, the file goes with that copy.
`TestACopyOnTheTargetFailsOrIsKept` is expected to fail.

An attempt kept the stand-in out of the container's files until the move's release. The copy in the freeze then failed. But one that came after the abort, before Podman had removed the ended copy, still succeeded and was lost.
A starved stand-in would also fail copies after a move that commits, so the attempt was dropped. What is left to try is a lease on the target too, with a seal before the abort kills its copy. That seal must let the mover take back the files that it has written.

**Two regressions.** The first version sealed at any cluster version. An agent that went back to 0.7 just after a drain could not remove the covered volume, so the container never moved back. An independent test of the operator's tools found that, with `going-back-after-a-drain-strands-a-sealed-volume`. For a while the seal then needed version 0.8, which [lost copies in mid-upgrade](move-in-mid-upgrade-loses-a-file-of-podman-cp.md).
The same test found that a source which keeps a lost task's checkpoint never gave up its lease, so `podman inspect` hung (`kept-checkpoint-hangs-podman-inspect`). A freeze that lasts over a second now asks the store, and ends the lease if the task is lost.

**Cost.** One walk of `/proc` before the freeze, and one more of the layer and volumes in a cold move. `podman inspect` and `podman exec` of that container wait for the freeze too. A copy that is under way for over 30 s aborts the move.

**Tests.** `TestACommandInTheFreezeFailsIfTheContainerLeaves`, `TestACommandInTheFreezeTakesEffectIfTheContainerStays`, `TestACopyInAColdMoveFailsOrIsKept`, and the script.
