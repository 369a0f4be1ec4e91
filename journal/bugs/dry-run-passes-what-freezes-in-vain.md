# A dry run passed tasks whose moves abort in the freeze

**Found by** independent tests of memory and on stock hosts. Two of its four cases are **open**.

| Script | Cause | State |
|---|---|---|
| `dry-run-misses-a-deleted-file-on-nfs`, a stock test | The file's silly name was found only in the dump's images. | A check before the freeze finds that name. |
| `squashed-root-keeps-a-file-on-nfs-from-moving`, a stock test | CRIU opens each file as root. | The same check asks whether root may. |
| `old-signal-frame-keeps-a-waiting-task-from-moving` | A frame that a handler left long ago cannot be told from one in use. | Open. To pass over a frame whose signal is not blocked would miss a handler that has unblocked it, and turn a refusal into a wrong clock. |
| `forked-workers-in-swap-are-refused-a-live-move`, a stock test | A shared page is named by its slot of swap in one process, and by its frame in another. | Open. The test machines have no swap, so no fix was tried. |

**Cost.** A task that goes by CRIU has its table of mounts read once more before the freeze. Its descriptors are looked at only if it has NFS.

**Test.** `TestAServedFileThatCRIUCannotOpenIsAnObstacle`, in which a tmpfs stands for NFS. The stock tests were not played again.
