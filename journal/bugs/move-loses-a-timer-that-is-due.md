# A move by CRIU lost a timer that came due in the dump

**Found** by an independent test. It is in 0.6 too.

**How it showed.** A program with 30 one-shot timers waited for ever after its second move, and one with a single `setitimer` after its nineteenth.

**Cause.** CRIU's `dump_one_task` reads the waiting signals first, and the timers only once its parasite runs. A timer that fires in between is in neither image.

**Fix.** The source is still stopped after the dump, so its queues are read again, by BPF. A timer whose signal waits there, and is not in the images, is made due at once (`alarms_missed.go`).
Copying the queues into the images was the other way. A timer that fired after CRIU had read it would then fire twice. The signal's number alone would not do either, since glibc's timers all share one.
A periodic timer that is treated so keeps its tick, and its phase slips by up to the dump's length. That case has no test. By a second reader, the alarm is still lost if a POSIX timer that also sends `SIGALRM` fires in the same gap.

**Test.** `move-loses-a-timer-that-is-due`.
