# A dry run counts one disk as two

**Found by** an independent test of files. Release 0.5 has it too.

**How it shows.** Two tasks have 40 MiB each, on the source's first and second disks. The target has one disk, with room for one of them. The dry run passes, and the second move is refused before its freeze.

**Cause.** A dry run adds up what tasks take of `task-data-dir` apart from what they take of each file system, though these may be one. And a survey makes no claim for a volume on the ledger's disk.

**Fix.** A target gives the file system of its `task-data-dir` the device number 0 among its demands, and lists it whenever it has any. That needs no new field: a leader of 0.6 takes it for any other number, and a target of 0.6 never sends it.
What a task holds of the room is then its whole size less its demands on other file systems. That would count files which the target shares, so it is bounded by the source's figure plus the demand on device 0.

The reverse was wrong too, and is mended with it: a source's one disk that is two on the target blocked a drain that fitted.

A claim for every volume would have been shorter, but only the target's runtime knows where a volume goes, so it could refuse drains that fit.

**Tests.** Three rows of `TestForecasts`, and the script `dry-run-counts-one-disk-as-two`.
