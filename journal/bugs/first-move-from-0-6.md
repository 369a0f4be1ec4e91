# The first move of a program that 0.6 started had that release's losses

**Found by** an independent test of the upgrade.

**Cause.** Such a program's supervisor is its mover, and [cannot be replaced](mover-under-its-tasks-limits.md#release-06). So the source's half of its next move runs 0.6's code, whatever the agents run.

**Fix.** The agent and the target make up for that code from outside. Three files are named `release06.go`.

| Loss | Cure | Script |
|---|---|---|
| A link in `map_files` has an earlier mapping's mode, so the last round and CRIU take a writer for a reader. | Just before the freeze the agent reconfigures the program's procfs, with no options. Linux then drops that file system's cached names. After the dump the agent compares each link's mode with the kernel's own, and aborts if one differs. | `program-of-0-6-loses-mapped-writes` |
| A round has missed a mapping, which has ended by the freeze. | 0.6 reads a file again if its ctime is new. Before the rounds the agent sets the access time of each of the program's files that is mapped for writing. After them it does so again, and also for each that has changed since, or is in memory. | `program-of-0-6-loses-writes-of-an-ended-mapping` |
| Accepted Unix connections lose their names, and a closed listener its file. | CRIU's images have the names, though it does not restore them. The target reads them there. This also mends moves from a host of 0.6. | `program-of-0-6-renames-a-unix-connection` |
| Settings that only 0.7 carries or refuses, two processes with one address space, an urgent byte on its way | The agent makes those checks in a dry run, before the copy, and again while the dumped program is stopped. The program can still move cold. | `program-of-0-6-loses-its-settings` |

Each script fails without the fix.

**Why the marks suffice.** A write sets no time only if its page is dirty and writable already. That page's mapping was there as the rounds began, or its first write has set the file's time since. A tmpfs sets none, so all its files are marked.

**Rejected on paper.**

- To refuse every such program would block each drain of the upgrade.
- To refuse only those with a shared mapping misses one that comes and goes between two looks.
- To mark every file would have the freeze hash a whole volume.

**Cost.** Two walks of the program's own directories, outside the freeze. In the freeze, 0.6 hashes the marked files, and the agent reads the program's threads and mappings. Neither was timed. The marks are events for a watch on reads, for which 0.6 refuses a live move anyway.

**Not covered.** Forked workers [can still swell](move-swells-a-tasks-memory.md), as from any source of 0.6: one of 24 small tasks went from 14 MiB to 40.
A source whose agent is still of 0.6 has only the target's cure.
