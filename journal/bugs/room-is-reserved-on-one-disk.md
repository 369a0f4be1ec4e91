# Room was reserved only on the file system of `task-data-dir`

**Found by** a reading of the manual.

| Script | How it showed |
|---|---|
| `small-system-disk-refuses-a-volume-on-another` | A volume of 60 MiB was refused because 24 MiB were free on a disk that it would not use. |
| `two-arrivals-fill-a-second-disk` | Two tasks filled a disk that had room for one, and both moves aborted. |

**Cause.** An agent knows one number for its disk.

**Fix.** Files that the source has on another file system no longer count against that number. For its first round, an arrival claims room on each file system that it will write to.
Another that might not fit beside it waits, and one that certainly does not fit is refused. A drain then tries another host, as `holds-drain-finds-room-for-a-second-disks-files` shows.

**Tests.** `TestArrivalsReserveRoomOnTheirOwnFileSystem`, `TestASurveyTellsWhereTheFilesAre` and `TestForecasts`.

**Cost.** Two fields that 0.5 ignores. Nothing in the freeze.

A dry run [still checked each task alone](dry-run-overfills-a-second-disk.md).
