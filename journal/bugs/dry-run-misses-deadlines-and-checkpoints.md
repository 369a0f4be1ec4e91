# A dry run missed the deadline, and kept checkpoints

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** With a notice of 30 s and a stop timeout of 30 s, the dry run said `live`, and the drain restarted the program at once: `dry-run-ignores-the-deadline`.
It said "could finish" of a host that kept a lost task's checkpoint, for which the drain then waited: `dry-run-misses-a-kept-checkpoint`.

**Cause.** The preview kept only whether cold moves are allowed, and listed only the tasks that are mapped to a host.

**Fix.** The drain and the dry run share `MustGoCold`, and the words of a checkpoint's wait. Under a cap on bandwidth, the dry run also allows for the time that the memory takes. With no cap it cannot know the link's speed.

**Tests.** Two rows of `TestForecasts`, and the second script, fail without the fix. It cost nothing.
