# A move by CRIU made timers late

**Found by** a review of the journal, where [an earlier fix](move-disturbs-timers-and-waits.md) had admitted it.

**How it showed.** A POSIX timer that was due in an hour was 287 ms late, in a program of 300 threads (`criu-delays-timers`). So was `ITIMER_REAL`. An absolute timer of `CLOCK_REALTIME` also stopped following the time of day, and `timer_getoverrun` gave 0.

**Cause.** The target shortened each timer in the image as the restore began. CRIU's `restore_posix_timers` gives the kernel that time near the restore's end, and always as a relative one. It ignores the overruns that it has dumped.

**Fix.** The target stops the timers in the images, and the restored process sets them itself (`criu/alarms_restore.go`). That was already done for periodic timers that were due.

| Timer | How it is set | Error |
|---|---|---|
| Of the monotonic or the boot clock | By its absolute end on the task's clock | None |
| An absolute one of `CLOCK_REALTIME` or `CLOCK_TAI` | By its own end, which the source sends beside the images | None |
| A relative one of `CLOCK_REALTIME`, and `ITIMER_REAL` | By the time left, read just before the call | Late by that one injected call. Linux has no absolute form that would keep them relative. |
| One that fires once, and is due before the restore | Left to CRIU | None |

A timer that is between ticks also gets its last overruns back, by taking its last signal again as a standby does. That needs a signal of its own that the first thread can take.

**Cost.** One visit to each restored process that has such a timer, with one call for each timer. A target of 0.7 passes over the new file, and behaves as before.

**Tests.** The rows `distant_timers` and `taken_overruns` of `TestTimersAndWaitsAreCarried` compare each end to the nanosecond, and both failed before. The script holds. No test steps the time of day, and none bounds how late `ITIMER_REAL` may be.
