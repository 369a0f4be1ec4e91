# A dry run gave one path to two tasks

**Found by** an independent test of volumes, with `dry-run-gives-one-path-to-two-tasks`.

**How it showed.** Two programs had their own `/var/lib/app` and one target. The dry run exited 0, and the drain never ended.

**Cause.** A target was asked about each task as if it came alone, and the store cannot read a task's needs.

**Fix.** A report lists the paths that the task may write, and the dry run gives no target two that overlap.

**Test.** `TestForecasts`.

**Cost.** One trailing field of `CheckReply`, which 0.5 ignores. It has room for 664 bytes of paths.
