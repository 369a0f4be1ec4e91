# A cover over `/dev/shm` locked Podman out

**Found by** an independent test of the connectors, with `cover-over-dev-shm-locks-podman-out`. No release had it.

**How it showed.** A container with `--volume /dev/shm:/dev/shm` moved. That directory then stayed read-only at the source, and no `podman` command worked there.

**Cause.** [A copied directory is covered](cold-move-loses-a-podman-cp-into-a-mounted-directory.md) until Podman has removed the container, and Podman keeps its locks in that one. A cover of `/tmp` or `/var/log` would have failed the machine's other programs for some seconds too.

**Fix** (`podman/seal_binds.go`). No path is covered that is, or lies above, one that Podman, Perch or the machine's programs write. Podman's settings can name yet others, so a removal that fails for a read-only file system lifts the seal, and the next one succeeds.

**Cost.** Such a directory has no guard against `podman cp`, as in 0.7. That is `podman-cp-into-a-machines-directory-stays-behind`.

**Tests.** The script, `TestNoDirectoryIsCoveredThatTheMachineWrites` and `TestACoverThatLocksPodmanOutIsLifted`.

## Still open: `podman cp` into such a directory

After the container's end, Podman writes straight to the mount's source. The file stays there, and the moved container lacks it. The cover was the attempt at this, and it failed as above.

A mount cannot tell Podman's write from another program's, since both use the same path in the same mount namespace. A writable hole for Podman's locks would spare Podman, but not a program that calls `shm_open`.
For a container that has ended, Podman opens no file on which a lease could be held. A refusal of these mounts would pin containers that 0.7 moves.
`TestACopyIntoAMachinesDirectoryFailsOrIsKept` is expected to fail.
It skips if its hold outlasts the source's patience. An independent review saw that CI would count that as a failure, so `.ci/may-skip` lists it.
