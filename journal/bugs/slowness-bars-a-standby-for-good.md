# Slowness barred a container's standby for good

**Found by** an independent test of the system's limits.

**How it showed.** Two attempts failed because a thread was in `fsync`, or because the target took over 10 s to store the task's files. The source then left the task to CRIU for good, which may refuse it:
`postgresql-beside-a-backup-never-moves-again`, `busy-moment-bars-a-containers-standby-for-good` and `many-small-files-cost-a-container-its-standby`.

**Causes.** A stop gave a thread 250 ms. Every failure counted as the engine's, and the count never ended. The target also cut the age of the source's reading of the clocks to 10 s, so the standby's clocks were behind by the rest.

**Fix.** A stop first [waits for slow threads](../slow-stops.md) while the others run. A slow stop is no refusal, and refusals are forgotten after ten minutes.
The age of the reading has no bound. That bound protected nothing, since a standby whose clocks are 250 ms ahead is refused in any case. A reading that a pause has parted from its time of day is taken again.

**Cost.** See [slow-stops](../slow-stops.md#costs).

**Tests.** The three scripts, `TestSlownessBarsNoStandbyAndIsNotRetriedForEver`, `TestRefusalsOfAStandbyAreForgotten`, `TestAStandbyThatStartsLateMakesUpForAllItsDelay` and `TestAReadingOfClocksThatWasPausedIsRepeated`.
