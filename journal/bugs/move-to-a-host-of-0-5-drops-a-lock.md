# A move to a host of 0.5 dropped a lock

**Found by** an independent test of the upgrade.

**How it showed.** In mid-upgrade a drain took a program to a host of 0.5, and reported success. Its fcntl lock on a mapped file was gone, so a second writer got in.

**Cause.** What the fixes of 0.6 carry is in new JSON fields, which 0.5 ignores.

**Fix.** The source names all that such a target would lose in one empty stream. 0.5 refuses a stream that it does not know, and quotes its name. Every trait of [the inventory](../inventory.md) counts, unless it says when it need not.
So did the files in a cold container's tmpfs, until [carrying those was undone](cold-move-empties-a-containers-tmpfs.md).

| Rejected on paper | Why |
|---|---|
| Refuse such tasks until the cluster version is 0.6 | They could not move between upgraded hosts either. |
| Count every fact | A JVM, a Unix listener or a plain lock could then not move to 0.5, as they did without harm. |

**Tests.** `TestOnlyWhatATargetOf05WouldLoseIsDemanded`, `move-to-a-host-of-0-5-drops-a-lock` and `holds-host-of-0-5-takes-only-what-it-can-restore`.

**Cost.** The refusal comes in the freeze, so a dry run does not foresee it. The source lists a process's mappings again for each descriptor with an fcntl lock, which was not measured.

**Open.** `move-to-a-host-of-0-5-drops-small-state`. So that ordinary programs still move, such a target may drop a core dump filter, the next inotify watch's number and whom `SO_PEERCRED` names
within one user, and may repeat an epoll edge. By the code it also drops address labels, proxy neighbours and `chattr` flags, for which no refusal was built.
