# What a move cannot yet hide from a program

**Found by** the independent tests of memory and runtimes, and in the manual's caveats.

## Waits without a timeout: fixed

Linux ends `epoll_wait`, `sigwaitinfo`, `semop` and `io_getevents` with `EINTR` at any stop. Such a call is now given the result that has the kernel repeat it unless a handler runs.
That is done as the rounds begin, and after a restore or an abort. `TestStateIsCarried/endless_waits` shows it.
The stops that wait for SQLite to be idle were missed at first, as an independent test of processes found (`move-of-sqlite-interrupts-endless-waits`).

Setting that result before the dump would be simpler, but CRIU turns it into a plain repeat. A signal that came in the freeze would then not end the wait, and nginx relies on that.

## Waits with a timeout: open

[The commonest have since been fixed](move-ends-a-timed-wait.md), by the cure that is called a guess below.

`move-ends-a-timed-wait`. The deadline is on the kernel's stack, and gone once the thread stops. A repeat with the whole timeout would make an event loop's timers late, where `EINTR` does not.
A shorter one must be in a register that the call is to leave unchanged, so the thread would need code of ours to return through, which no unwinder knows.

Both were then tried, by a tracer that stopped a thread 0.6 s into a wait of 1 s, under glibc 2.36:

| Cure | The wait returned after | A `pthread_cancel` during it |
|---|---|---|
| No stop | 1.00 s | Ran the thread's cleanup |
| Repeat the call | **1.60 s** | Ran it |
| Repeat it with the time that is left, through code that restores the register | 1.00 s | **Skipped the cleanup**, in silence |

So the first makes every timer of an event loop late by up to its whole length, and the second leaves a cancelled thread's locks held. Each is worse than the `EINTR` that Linux documents for any stop.
The second was also handed the time that was left, which a mover does not have. A refusal would pin every server that has a timer.

**A standby does not help,** though it sets each thread's registers and restart block. These were reasoned, and not run:

| Cure | Why not |
|---|---|
| Begin the call with the time that is left, and put the register or the `timespec` back once the kernel has read it | The freezer that holds the finished copy ends the wait again, so the call must begin after the commit. Nothing of Perch's runs in the task by then, and `ptrace` cannot write a thread's registers without ending its wait. |
| Leave the shorter time in `r10` | The kernel promises to keep that register. It is dead in the wrappers of libc, but not where the call is inlined in a loop that repeats it, and only a guess from the code could tell. |
| Wait in a restart block of `poll`'s, on the epoll set itself, which takes nothing from the registers | It ends on time with 0, which is right. But when an event comes it returns 1, and has filled in no event. Linux's other restart blocks wake for no descriptor. |

The time that is left is also still unknown. It could be read from the thread's kernel stack before the stop, but each earlier stop of the rounds ends the wait too.

**A way has since been found, and is not built.** The [finisher](stop-cuts-a-transfer-short.md) is code of ours that unwinders know, which answers the first objection. It lacks the deadline, so a probe tried to get that from the tracepoint `hrtimer_cancel`, which a thread passes as the stop wakes it. It stopped a wait of 1 s after 0.6 s, three times each, on crowded cores:

| Wait | The time left, by the tracepoint | Repeated for that time, it returned after |
|---|---|---|
| `epoll_wait` | 381 to 388 ms | 1.001 to 1.004 s |
| `sigtimedwait` | 371 to 392 ms | Not tried |
| `recv` with `SO_RCVTIMEO` | Not seen, since it uses the timer wheel | |

A whole cure would need:

- That program on every cancelled timer of the host, for all of each move. To attach it took 6 to 46 ms, so it cannot wait for the stop.
- A second one for sockets' timeouts.
- A finisher that reads the clock, passes six arguments and returns errors. The present one has 30 bytes to spare.
- No change for a target of 0.6, which would otherwise refuse every server.

Nearly every server waits in a timed `epoll_wait`, so each would then leave every move in code of ours, where few do now. All those servers already repeat the call. That needs more testing than it could be given for 0.7, so the bug stays open by choice, and not for want of a cure.

## The freeze's file events: mostly refused

See [the file on that](move-hides-the-freezes-file-events.md).

## Start time and CPU time: no fix

`move-changes-the-start-time-of-a-process`, and what is left of `move-still-disturbs-a-program`.

`copy_process` in `kernel/fork.c` sets `start_boottime` to the present, and an `exec` only copies it between threads. `fs/proc/array.c` shows it plus the boot-time offset of the reader's time namespace, and `CLOCK_BOOTTIME` is the present plus that same offset.
So their difference is the copy's true age, whatever the offset. An offset that kept the start time would put the clock back by the process's whole life, and could suit only one process of a tree.

CPU time is a sum that only the scheduler adds to, and `clock_settime` refuses its clocks. The copy would have to spend it again.
