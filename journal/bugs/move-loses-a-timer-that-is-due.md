# A move by CRIU lost a timer that came due in the dump

**Found** by an independent test. It is in 0.6 too.

**How it showed.** A program with 30 one-shot timers waited for ever after its second move, and one with a single `setitimer` after its nineteenth.

**Cause.** CRIU's `dump_one_task` reads the waiting signals first, and the timers only once its parasite runs. A timer that fires in between is in neither image.

**Fix.** The source is still stopped after the dump, so its queues are read again, by BPF. A timer whose signal waits there, and is not in the images, is made due at once (`alarms_missed.go`).
Copying the queues into the images was the other way. A timer that fired after CRIU had read it would then fire twice. The signal's number alone would not do either, since glibc's timers all share one.
A periodic timer that is treated so keeps its tick, and its phase slips by up to the dump's length. That case has no test.

**Test.** `move-loses-a-timer-that-is-due`.

## Timers that share a signal

A second reader reasoned that the alarm was still lost beside a POSIX timer that sends `SIGALRM` too. It was, and in two more ways than that. Linux queues a POSIX timer's signal behind another of the same number, but drops any other sender's.

| Loss | Fix |
|---|---|
| Both fire in the gap, and the one pending bit was credited to the POSIX timer. | The queue's entries are read, and not the bit. |
| Both come due in the freeze. The target fires them in either order, and the alarm is dropped if it is second. | The target puts an overdue alarm's signal into the image. |
| Several already wait under one number. CRIU sends them again as plain signals, which merge. | A timer whose signal would merge counts as missed, and fires again. |

The rows `alarm_beside_timer` and `timers_of_one_signal` of `TestStateIsCarried` each failed 10 times of 10 before, and passed 50 of 50 after.
