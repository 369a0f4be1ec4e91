# A moved task read the target's stale cache of NFS

**Found by** an independent test on stock hosts.

**How it showed.** A task appended to a file on NFS, and moved to a host on which something had run `ls -l` there. `stat` gave it the old size (`moved-task-reads-the-targets-stale-cache-of-nfs`, among the stock tests).

**Cause.** The source wrote its cache back, but the target believed its own for up to a minute.

| Option | Verdict |
|---|---|
| `statx` with `AT_STATX_FORCE_SYNC` on what is cached | Nothing lists that, and a walk of the share has no bound. |
| A mount of its own for each task | The mounts are the operator's. |
| `drop_caches` | It empties the caches of the whole machine. |
| **Configure the share's file system again, with no setting** | Chosen. Linux then drops its unused names (`reconfigure_super`), and each next lookup brings fresh attributes. |

**Fix.** The target does that for each writable share on NFS or FUSE, after the source's last write-back. It then refreshes the share's own directory.

**Cost.** In the freeze, the time to drop those names, and to write back what others on the target have cached for that mount. They then look their names up again.

**Files that are open on the target.** Their names are in use, and so outlived that first fix with their old attributes.

| Option | Verdict |
|---|---|
| Search `/proc` for other processes' descriptors and mappings | It takes hundreds of milliseconds on a busy machine, and would have to be in the freeze. Not built. |
| **Read the kernel's cache of names below the share, just after the unused ones have been dropped** | Chosen. What is left there is exactly what is in use. `inodes.CachedNames` lists it, and the target asks the server about each with `AT_STATX_FORCE_SYNC`. |

That adds a round trip to the freeze for each 16 such files, and nothing if there are none. A target that cannot read its kernel's structures behaves as before.

Dropping all names turned out to [wait for neighbours](neighbours-writes-to-a-share-freeze-an-arrival.md), so the freeze now usually refreshes every cached name instead.

**Tests.** `TestATargetForgetsWhatItHasCachedOfAShare` and `TestATargetForgetsTheSizeOfASharesFileThatIsOpenThere`, with two bindfs mounts. The test machines' kernel has no NFS, and the stock test, which passed after the first fix, was not played after the later ones.
