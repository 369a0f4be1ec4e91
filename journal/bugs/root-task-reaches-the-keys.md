# A program that is root by default can read a copy of the keys

**Found by** a review of what `perch run` confines. **It is open.**

**How it shows.** On a host with `mover: criu` and without `CAP_SYS_RESOURCE`, a program is root by default. The cluster's directory is hidden from it, but it opens a copy elsewhere that only root may read.

**Cause.** Without that capability CRIU dumps no other user's processes. To the kernel, the copy is one more file of the program's owner.

| Way out | Why not |
|---|---|
| Root with no capabilities | Tried under `setpriv`: it still read a file of mode 600, as its owner. |
| `nobody` there too | It closes the hole, but every default program on such a host is then refused its live moves. |
| Hide the copies too | On paper: a copy may be made later, or be in an archive, and root can also read the disk's device or plant a job for the machine to run. |
| Hide all that is private to root, but for volumes | On paper: that needs an id-mapped mount of every file system, which not all kinds allow, and CRIU to restore them. |

So no fix was found that keeps such programs moving. A host that has the capability does not have the bug, and `--user` avoids it.

**Test.** `run-can-open-a-copy-of-the-keys-under-criu`, which is expected to fail.
