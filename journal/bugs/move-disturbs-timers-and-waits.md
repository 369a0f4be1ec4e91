# A standby changed timers' signals, and what wait tells

**Found** by reading, but for CRIU's lost ticks. Each heading says how it ended.

## A timer's signal lost its place in the queue: fixed

A standby queued the plain signals first, and then fired the due timers in the order of their ends. So a timer's signal came after every `sigqueue` of its number. The ends were also compared across clocks, which put all of `CLOCK_REALTIME` last.

The timers are now made before the signals are queued. Where the source's queue has a timer's signal, the standby sets that timer, and the mover waits until the signal shows in the standby's queue. Only that wait makes the order certain, since a timer whose end has passed may still fire in an interrupt. It costs one run of the stub for each such signal. The other timers are sorted by the time that they have left.

**Test.** The row `ordered-signals`, which failed before.

## The last overruns: fixed for a timer that is between ticks

`timer_getoverrun` gives `it_overrun_last`. In `kernel/time/posix-timers.c` only the taking of a periodic timer's signal sets that, and `timer_settime` clears it. So the standby sets the timer as it was before its last signal, and takes that signal again with `rt_sigtimedwait`. The kernel counts the same overruns, and moves the timer to the same next tick. The count is read back, and a timer that has come due meanwhile is set again in the usual way.

| Still lost (`move-forgets-a-timers-last-overruns`) | Why |
|---|---|
| The timer is due again | Taking a signal moves the end past the present, and no call moves it back without clearing the count. So the copy can have the old count or the ticks since, and not both. It gets the ticks: every program reads those, and the count only if it was stopped just before that call. |
| It is a relative one of `CLOCK_REALTIME` | The earlier end lies in the past, so the timer would become absolute, as below. |
| Another timer that is set has its number, or such a signal waits | The standby could take the wrong one. |
| It counts processor time | The copy's clock starts from zero, so it has no earlier ticks. |
| CRIU carries the task, and the timer signals a later thread | [The port to CRIU](criu-delays-timers.md) has only the first thread make calls. |

Only the last row has a fix left to try, which is a visit to that thread. A refusal was [tried before](../standby-kinds.md#timers-that-send-signals). A quick timer on a busy host often has overruns, and nothing shows whether its program will ask.

**Tests.** The row `taken-overruns`, which failed before. `overrun-ticks` counts every tick of 24 such timers: in 320 moves on crowded cores, 135 of 3,371 came due as they were set, and none lost a tick. `TestADueTimerKeepsTheOverrunsOfItsLastSignal` is expected to fail.

## A timer that was due before the target's boot: refused

A due timer is given its past end, so that the kernel counts its ticks. `do_timens_ktime_to_host` turns an end before the host's boot into zero. So a periodic timer that had gone unread for longer than the target had been up lost ticks and its phase. A drain for a new kernel has just such targets.

The standby now refuses it. CRIU's path counts those ticks itself. One machine cannot show the loss, since both ends have one boot, so `TestAnEndBeforeTheTargetsBootIsRefused` tests only the refusal.

## CRIU's timers lost the end of the dump: fixed

An independent test counted 71 ticks of 7 ms in 582 ms, across a move by CRIU. CRIU records the time that a timer has left, at some moment of its dump. The target counted the freeze from a reading that was taken after the dump. So every timer was late by the time between the two, and a periodic one lost those ticks. An older script allowed 50 ticks of slack.

The source now takes a reading before the dump, reads each timer's end from the kernel, and writes the difference into the image (`alarms_dated.go`). A late timer of the monotonic or boot clock is then set by the task's own clock, with no second reading, so it is exact. To move only the reading would have made timers early. `ITIMER_REAL` is dated too, since a POSIX timer that overtook it would swallow its `SIGALRM`.

A timer that was not yet due as the restore began stayed late by the restore's length, until [a later fix](criu-delays-timers.md).

**Test.** The row `counted_ticks` of `TestStateIsCarried` has exact bounds on both sides, and failed 5 times of 5 before.

## A due relative timer of CLOCK_REALTIME becomes absolute: open

Linux drives a relative timer of that clock by the monotonic one, and an absolute one by the time of day. Only an absolute end can lie in the past, and only a past end gives the ticks of the freeze.

| Option | Result |
|---|---|
| Keep it relative: set its next tick, and give a timerfd the missed ones with `TFD_IOC_SET_TICKS` | Built, and taken out. The kernel adds the time to its own reading, so the timer is late for good by however long the stub took to reach the call. With a period of 100 µs, two moves on crowded cores lost a tick in 22 runs of 100. A POSIX timer has no such call at all. |
| Make it with `CLOCK_MONOTONIC` | A later absolute setting would be read by the wrong clock. |
| Refuse | Any such timer with a period shorter than the freeze is due in it, so those programs would never move. |
| **Make it absolute** | Kept. The same test lost a tick in 2 runs of 100, probably between the mover's readings of the two clocks. The harm needs a step of the time of day, which NTP avoids. |

CRIU has the opposite fault too: its `restore_posix_timers` sets every timer with a relative time. That [has been fixed](criu-delays-timers.md).

No further way is known for the due timer (`move-ties-a-due-timer-to-the-time-of-day`). `common_hrtimer_arm` adds the present to a relative time, which may not be negative, so such a timer cannot be given an end that has passed.

**Test.** `TestADueRelativeTimerIgnoresTheTimeOfDay` is expected to fail.

## The order of children, and their use of resources: open

`wait` takes the first child on its thread's list that has ended. A child joins that list's end when it is made or adopted, and no call moves it. Living children get their standbys in the rounds, and zombies only in the freeze, so an elder zombie comes after a younger child that ends later. Zombies that one thread makes keep their order among themselves, which the row `zombies` now checks.

| Option | Why not |
|---|---|
| Make the children in order, in the freeze | Their memory could not be copied ahead. |
| Make each from a thread of its own, and end those threads in order in the freeze | It doubles the ids that count against a container's limit, and adds a thread's end to the freeze for each child. Not built. |
| Refuse another order | Shells and supervisors often have a zombie, and CRIU promises no order either. |

POSIX leaves that order unspecified. A child's `rusage` is the kernel's own counters, which no call sets, as with [its CPU time](move-still-disturbs-a-program.md). To burn that time again would take as long as it did at first.

**Tests.** `TestWaitGivesTheElderChildFirst` and `TestAZombieKeepsItsUseOfResources` are expected to fail.
