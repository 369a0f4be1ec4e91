# A standby that read its files ahead kept a stale page, or lost its move

**Fixed** before any release had it. **Found by** an independent test of the changes for speed.

| Script | How it showed |
|---|---|
| `standby-reads-a-stale-page-of-a-shared-file` | A moved task read an old value through its private mapping of a file on a network disk. |
| `standby-is-killed-as-it-maps-its-files` | A container near its memory limit lost its standby to the OOM killer, and went to CRIU. |
| `slow-disk-keeps-a-container-from-moving` | The move was aborted after 30 s without progress. |

## The cause

To spare a copy its first faults, a6f74556 had the standby read up to 128 MiB of the pages that its source had mapped, in its first round.

We assumed that a later change to a file would show in its times, but a network file system answers from its cache of attributes. We also assumed that the pages would fit because the source had them, though there they may be charged to another cgroup. And the bound was in bytes, and not in time.

## The fix

The reading was removed. That costs a redis about 1 ms before its first answer, on a target that has not cached its image. The three scripts now hold. [freeze-on-a-busy-host.md](../freeze-on-a-busy-host.md) has the measurement.
