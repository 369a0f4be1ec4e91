# A deadline assumed 50 MiB/s for files

**Found by** the first script for deadlines, which was then changed to avoid it. An independent review of the project's records pointed that out.

**How it showed.** With 200 MiB of memory, a file of 50 MiB and a link of 40 Mbit/s, `--deadline 25s` emptied the host after 30.2 s.

**Cause.** The time kept for a cold move ignored both the link and the drain's own `--bandwidth`.

**Fix.** The leader measures each source's speed from the reports that it already gets, as the best of its last three seconds of copying. Files are timed at the least of that, the host's share of the cap, and 50 MiB/s.
The same drain now takes 18.5 s.

The lower rate alone was rejected on paper: it would cancel live moves that have nearly sent their files, only to send those again. So on a slow link they go on while they have less left to send than cold moves would.

**Tests.** `TestADeadlineAllowsForASlowLink`, and the script `deadline-allows-for-a-slow-link`.

**Cost.** On a slow link a task that cannot finish live goes cold sooner. Each leader needs 3 s of copying before it knows the speed. No format changes.
