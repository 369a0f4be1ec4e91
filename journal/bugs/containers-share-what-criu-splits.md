# What containers shared was split, repeated or dropped

**Found by** an independent test of the runtimes, in the release.

**Cause.** Each container has its own CRIU, which takes all that it sees for that container's alone.

| Script, which is the test | How it showed | Fix |
|---|---|---|
| `podman-pod-with-system-v-never-moves` | Each CRIU made the pod's objects, and the second failed. | Only one container's images keep them: the one that has segments attached, if any. Two such refuse the move. |
| `move-splits-a-deleted-file-that-two-containers-share` | Each got its own copy. | Refused, by the inodes of descriptors and shared mappings. |
| `move-repeats-a-pipe-that-two-containers-share` | Unread data came twice. | Refused while there is any. |
| `podman-move-drops-the-hosts-system-v` | With `--ipc host`, the objects were gone. | Refused while the machine has any, since nothing says whose they are. |

Joining the two copies of a deleted file was not tried.

**Cost.** The refused tasks move only cold. A task of several containers has its mappings read once more beside the dump, which was not timed.
