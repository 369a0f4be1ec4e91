# `podman cp` wrote to a host's directory that had already been copied

**Found by** an independent test of [the fix for layers and volumes](move-loses-a-file-of-podman-cp.md).

**How it showed.** `podman cp` into a bind mount exited 0 after a cold move's last round, and the container lacked the file (`cold-move-loses-a-podman-cp-into-a-mounted-directory`). A live move lost one less often.

**Cause.** For a container that has ended, Podman writes straight to the mount's source. The seal covered only layers and volumes.

| Option | Verdict |
|---|---|
| Rename the container for the move | Not built. Its id still works, and `podman stop NAME` would fail. |
| Cover every writable bind's source | Not built. One that the target shares is still in use, as through NFS. |
| **Cover those that the move has copied** | Chosen. The source's ledger lists them. |

**Fix** (`podman/seal_binds.go`). Such a directory gets a read-only mount of itself when the volumes do, and loses it when the container has been removed or the move has aborted.
A cold move then aborts if a file there has changed since the stop and is not as it was sent. It also aborts if a process has its root there or in a volume, as the child of `podman cp` does, since that may have entered before the cover.

The host may have its own mount at that path. So a cover is known by its noted id, and by what it is: read-only, and showing the very files that it hides. A directory that was read-only when the move began is never touched.

**Cost.** The stale directory is read-only for everyone on the source, so it cannot be deleted at once. In six moves on crowded cores that lasted up to 2 s after `perch move` had returned. `perch-runc` [starts no container on it](container-started-after-a-move-keeps-a-read-only-directory.md) in that time.
A cold move walks those directories and `/proc` once more, which was not timed.

## Mounts below, and volumes with a device

The first fix left out a directory with another mount below it, since a plain cover would hide that mount (`cold-move-loses-a-podman-cp-beside-a-mount`). It also left out volumes with a device.

- A cover is now a recursive clone, of which only the top is read-only. Each mount below that the move has copied gets a cover of its own, and a shared one stays writable.
- The clone is made private before it is attached. Its mounts would otherwise be peers of the originals, and the cover's removal would unmount those too.
- A volume's device gets no cover, since Podman would unmount that in the place of its own mount. That mount is itself made read-only, as a layer's is.

The source reads its table of mounts once more for each container that has a writable bind mount, before the freeze. Nothing is sealed while the cluster version is 0.7.

**Tests.** Both scripts, the first also with `LIVE=1`, `TestACopyIntoAMountedDirectoryFailsOrIsKept` and `TestACopyIntoAnyCopiedMountFailsOrIsKept`.
