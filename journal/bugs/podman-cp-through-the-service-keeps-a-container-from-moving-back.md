# A `podman cp` through the service keeps a container from moving back

**Found by** an independent test of the runtimes. Release 0.7 has it too, and it is still open.

**How it shows.** After one `podman --url ... cp` into a container with a named volume, a move may leave that volume on the source, with no line in the log. Every move back then aborts with `the target's Podman already has a volume`.

**Cause.** The copy can run on the service's main thread, which Go cannot end, so that stays in the dead container's mount namespace. `files.UsedByOthers` takes it for another user of the volume, and `removeVolume` keeps that.

**Left to try.** Note the mount namespaces of the task's own containers, and do not count those. This check guards a deletion, so a process that really works in such a namespace must still count. Nothing has been tried.

**Test.** The script of this name is expected to fail.
