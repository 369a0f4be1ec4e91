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

**What is left.** A file that another process on the target holds open keeps its name in use, and so its old attributes, until its cache's timeout or the task's own `open`.

**Test.** `TestATargetForgetsWhatItHasCachedOfAShare`, with two bindfs mounts. The test machines' kernel has no NFS, and the stock test was not played again.
`TestATargetForgetsTheSizeOfASharesFileThatIsOpenThere` is expected to fail.
