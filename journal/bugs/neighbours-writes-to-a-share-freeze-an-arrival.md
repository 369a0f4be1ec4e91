# A neighbour's writes to a share froze an arriving task

**Found by** an independent test of the operator's tools. Release 0.7 does not have it.

**How it showed.** An idle container with a directory on a share was frozen for 5.9 s, against 25 ms, because another program on the target kept writing to that share.

**Cause.** The [fix for stale caches](moved-task-reads-the-targets-stale-cache-of-nfs.md) configured the share's file system again in the freeze, to drop its cached names. FUSE and NFS first write back all its dirty pages.

**Fix.** The target lists what its kernel has cached below the task's own directory, and asks the server about just those names. A forced `statx` refreshes a file. FUSE looks an absent or renamed name up again only if it is about to be made,
so the target also tries to link the root directory there, which always fails. If over 256 names are cached, the first round drops them all as before, while the task still runs.

| Not chosen | Why |
|---|---|
| Write back in the earlier rounds | The neighbour dirties as much again before the freeze. |
| Make the configuring fail between its drop and its sync, by asking for read-only while a file is open for writing | A mistake would leave the share read-only. |

**Cost.** A round trip or two in the freeze for each 16 cached names. The freeze still drops all names, and so still waits, if other programs on the target have cached over 4,096 below the task's own directory during the copy, or if the kernel cannot list them.

**Tests.** The script of this name, and `TestAFreezeLeavesANeighboursPartOfAShareAlone`. `TestAFreezeLeavesANeighbourAloneAfterManyLookups` is expected to fail. NFS was only read, since the test machines' kernel lacks it.

## Hundreds of names on a busy share

An independent test of files found that 200 cached names froze an arrival for 3 s, since each question waited behind a neighbour's writes (`cached-names-of-a-busy-share-freeze-an-arrival`).
The first round now drops the names from 16 on, which is as many as are asked about at once. So more moves wait for the share's writes, while their task runs. Names that are cached during the copy still cost the freeze as before.

I also suspected that a program's names beside its volume stayed stale, and listed the whole mount for programs. Its script holds without that change, so I took it out again.
