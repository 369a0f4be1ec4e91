# A dry run overfilled a second disk

**Found by** a reading of [the fix for moves](room-is-reserved-on-one-disk.md).

**How it showed.** Two programs had 40 MiB each on a second disk, and the target's had room for one. The dry run passed, and the second move was refused.

**Cause.** A target checked each task alone, and the store knew only one disk of each host.

**Fix.** A target's answer lists each file system that the task would fill, with its need and what is free. The dry run adds those up.
That also makes it foresee a move back for which the task's own leftovers leave no room.

**Cost.** One more field at the end of the answer, which 0.5 ignores. Paths of under 1 MiB are not counted.

**Tests.** `TestForecasts`, and the script `dry-run-overfills-a-second-disk`.
