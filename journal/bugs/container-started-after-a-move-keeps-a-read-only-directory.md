# A container that started just after a move kept a read-only directory

**Found by** an independent test of [the cover against `podman cp`](cold-move-loses-a-podman-cp-into-a-mounted-directory.md), which had caused it. No release had it.

**How it showed.** As soon as `perch move` had returned, another container was started on the source with the moved container's directory. It could never write there.

**Cause.** A bind mount inherits the flags of the mount that it is made from, which was the read-only cover, and keeps them when that has gone. runc 1.4 clears that flag for a mount that says `rw`, and 1.1 does not.

| Option | Verdict |
|---|---|
| Have the start wait | Podman holds the new container's lock meanwhile, and the old one's removal lists all containers, so each would wait for the other. |
| Lift the cover for the newcomer | A `podman cp` could then be lost again. |
| Make the cover unbindable | runc changes the propagation of its copy of every mount first. |
| **Refuse the start** | Chosen. The error says to try again, and the cover lasts a second or two after a live move. |

**Fix** (`wrapper/claims.go`). `perch-runc` refuses a container with a writable mount at, inside or above such a directory, from the move's last round until the cover has gone. A directory that the target shares is never covered, and so bars nothing.

**What is left.** A bind mount that `perch-runc` does not make can still take the cover, as `TestAnothersBindMountIsWritableOnceAMoveHasEnded` shows. So could a start that passes the check before the last round has ended, and makes its mounts only after the seal.

**Tests.** `TestNoContainerIsGivenADirectoryThatAMoveHasMadeReadOnly`, and `container-started-after-a-move-keeps-a-read-only-directory`.
