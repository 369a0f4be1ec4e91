# A live move ended a timed wait, or made it late

**Found by** the independent tests of memory and runtimes (`move-ends-a-timed-wait`), and by one of the manual's promises (`select-ends-late`).

**How it showed.** `epoll_wait`, `sigtimedwait`, `semtimedop`, `io_getevents` and a socket's calls under `SO_RCVTIMEO` or `SO_SNDTIMEO` failed with `EINTR` at each stop of a move, even of one that aborted. `select`, `pselect` and `ppoll` ended late by the length of the freeze.

**Cause.** The deadline is in a timer on the thread's kernel stack, and is gone once the thread has stopped. Linux fails the first group, and repeats the second for the time that was left at the stop. [Three cures had failed](move-still-disturbs-a-program.md#waits-with-a-timeout-open).

## The fix: shorten the timeout, and leave no code

It covers `epoll_wait`, `epoll_pwait`, `select`, `pselect` and `ppoll`, in `trace/deadlines_amd64.go`.

1. As in the first fix below, a BPF program at `hrtimer_cancel` notes the deadline as the stop wakes the thread. A note counts only if it is newer than the stop's start.
2. The tracer puts that deadline, by the task's clock, in `rcx`, and a seal in `r11`. The `syscall` instruction overwrites both, so this mark is free, travels with the registers, and goes when the call is made again.
3. Whoever lets the thread go gives the program's own call the time that is left. For `select` and its kin that is in the structure which the kernel updates anyway. For `epoll_wait` it is in `r10`.

A task that has gone on is therefore an ordinary one, and 0.7 can move it.

| Question | Answer |
|---|---|
| The kernel promises to keep `r10`. Why may it change? | The tracer reads the code after the call. If every path returns without naming `r10`, the ABI says that nobody wants it. Any other code gets `EINTR`, as before. That had been dismissed as a guess. |
| What if no note was made? | `epoll_wait` keeps its `EINTR`. `select` takes the time that the kernel has written, counted from the tracer's look. |
| Does a signal in the freeze still end the wait? | Yes. The result is `ERESTARTNOHAND`. Under CRIU it stays `EINTR` until the resume, as for endless waits. |
| A standby stands frozen until its commit, with no tracer. | If that has lasted 50 ms, or the mover has been replaced, the waiting threads are stopped once more as they thaw. A shorter hold makes the wait late by that much. |
| What if the mover is killed in a stop that has frozen no cgroup? | The wait is late by the length of that stop. |
| What if the thread then waits for a processor? | Its timeout runs only from the call, so it is late by that time, at each stop. |
| And a target of 0.7? | It would not shorten the timeout, so notes are made only from cluster version 0.8. |

**Cost.** Each mover at a source loads one more BPF program, with a map of about 1 MiB, and attaches it beside its checks. The first fix measured 40 to 145 ms for that, and 36 ns for each timer that the host cancels. A stop sets the registers of each such thread twice. No drain has been measured.

**Two wrong guesses.** A first test took the deadline to stay exact through all stops, and failed once in eight on crowded cores, probably since it left out the waits for a processor. Another test's `epoll_pwait` failed at every run, and the move was blamed. Its empty mask let the signal with which the test asks its question wake that thread.

**Tests.** `TestAStopEndsNoTimedWait`, `TestOnlyAWrapperReturnsWithoutR10`, `TestATimedWaitGoesOnToItsDeadline`, `TestASignalInTheFreezeEndsATimedWait` and `TestEachEngineKeepsTheDeadlinesOfWaits`, and the scripts `move-ends-a-timed-wait` and `select-ends-late`. The three scripts that broke the first fix hold.

## What remains

These still get `EINTR`, as `TestAStopEndsNoOtherTimedWait` shows for three of them. The first fix covered most, and failed.

| Wait | Why the second fix does not |
|---|---|
| `sigtimedwait`, `epoll_pwait2`, `semtimedop`, `io_getevents` | Their timeout is the program's own constant, which other threads may share. A shorter copy would lie below the red zone, where a handler that runs just before the call overwrites it. That gives a wrong timeout, which is worse. |
| A socket's calls under `SO_RCVTIMEO` or `SO_SNDTIMEO` | The timeout belongs to the socket, and only code in the task could put it back. |
| An `epoll_wait` that is inlined, or that had yet to sleep, or that `SIGSTOP` woke in the place of a parked first thread | The program may need `r10`, or there is no note. |

They need the waiter, which a later release can use once every release that a cluster can go back to carries its code.
One smaller cure is left to try for the first row: put the copy in the red zone, where the code after the call shows that its wrapper has nothing there. `sigtimedwait` would also need proof that `rdx` is unused, which the ABI does not give, since that register carries arguments and results.

## The first fix: built, and undone

Commit 9b687222 fixed it, and ef8b2976 mended that. No release had either. An independent test then found three bugs in the fix, each worse than an `EINTR`:

| Bug | What a second attempt needs |
|---|---|
| [A task died after the cluster went back to 0.7](going-back-kills-a-task-in-a-timed-wait.md) | Every release to which a cluster can go back must already carry the code. So one release must carry it, and only the next may use it. |
| [A reader took the next connection's data](moved-reader-takes-the-next-connections-data.md) | No call may be made long after the stop with a descriptor's number from before it. |
| [A wait began again beside a parked thread](parked-first-thread-begins-anothers-wait-again.md) | A missing note must leave the `EINTR`. |

The last two have small mends, but the first has none within one release, so all of it was taken out. The rest of this page describes the code of those commits.

### Its design

1. While a move lasts, a BPF program runs at the tracepoints `hrtimer_cancel` and `timer_cancel`. If a thread that is being stopped cancels the timer that it slept on, the program notes that timer's end by the thread's own clock (`trace/wakeups_amd64.go`).
2. The tracer writes that end in a frame below the red zone, and points the thread at the **waiter**: 140 bytes of code beside the [finisher](stop-cuts-a-transfer-short.md), whose gate unwinders already know (`trace/waiter_amd64.go`).
3. The waiter reads the clock, makes the call for what is left, and gives the program its registers back. For a socket it waits in `ppoll`, and then lets the program's own call be made, or returns `EAGAIN`.

The end is absolute, and a task's clock counts the freeze. So nothing has to be done at the resume, and a mover's death or a long wait for the release changes nothing. A later stop only sets the thread back to the reading of the clock.

| Question | Answer |
|---|---|
| Does a signal that comes in the freeze still end the wait? | Yes. The reading of the clock is shown as interrupted with `ERESTARTNOHAND`. CRIU would turn that into a plain repeat, so there it is left as `EINTR` and mended after the restore, as endless waits are. |
| What if the stop came before the call slept? | There is no note, and the call is simply made again. That is just a thread which was stopped a microsecond sooner. |
| What if a seccomp filter forbids `clock_gettime`? | The tracer runs the filters first, and leaves the `EINTR`. Each verdict is kept for the move, by the filter's address. |
| What if a handler has interrupted the waiter, and runs at the freeze? | The [search for handlers](clock-read-under-a-handler.md) passes over frames that return to the gate, and a standby gets the code whenever its source has it. Otherwise every signal that ended such a wait would leave a stale frame that could pin its task. |
| And a target of 0.7? | It would not give the copy that code, so the fix begins at cluster version 0.8. |

### Options for finding the deadline

| Option | Verdict |
|---|---|
| Search each sleeper's kernel stack just before the stop | It needs no tracepoint. But a thread may end that wait and begin another in between, and nothing afterwards tells the two apart: its count of switches rises by one either way. The new wait would then end early. Not built. |
| Search the stack after the stop | The way to the stop has overwritten it. |
| **The tracepoints** | Chosen. |

**Three wrong guesses,** all caught by reading.

- `TIF_SIGPENDING` was to tell a stop's wake-up from any other, but kernels give it different bits. The program tests the flags of job control instead.
- A `SIGSTOP` that waits for the process was taken to mean that this thread is being stopped. Only the first thread is, until that has passed it on. Another could have noted one wait's end, and had it used for its next.
- A thread without a filter was taken to be free to make any call. In seccomp's strict mode the waiter would have killed it.

### Its cost

These were measured on four cores of a machine with a load of 60 to 90, so they are rough.

| | Without | With |
|---|---|---|
| A stop of one thread in `epoll_wait`, under a filter of 400 instructions: the first, and the median | 0.5 to 0.7 ms; 0.7 ms | 0.8 to 1.3 ms; 0.7 to 0.8 ms |
| The same for 200 such threads | 7 to 11 ms; 10 to 11 ms | 11 to 14 ms; 10 to 14 ms |
| `timerfd_settime` anywhere on the host, for each mover that is at work | 272 ns | 308 ns |

In whole moves by a standby, a container with eight threads in `epoll_wait` under containerd's filter showed no cost. Three runs of 11 moves each, in turns, had median freezes of 21.8, 24.7 and 20.6 ms without the fix, and 21.7, 21.9 and 21.3 with it. The worst were 30 and 70 ms, at a load of over 100. No drain was measured.

The first stop is the one as the rounds begin. To attach the programs took 40 ms, and 100 to 145 ms soon after they were detached. So that runs beside the checks, and they stay for 2 s after a move. Their notes take 1.8 MiB of the kernel's memory.

### What still differed

- A handler that runs between the waiter's reading of the clock and its call does not end the wait. Linux has the same gap, of a few instructions, at any call that it restarts.
- `connect` under `SO_SNDTIMEO`, a send with `MSG_FASTOPEN`, and `io_uring_enter` still get `EINTR`. So does every wait on a kernel without those tracepoints, where the move warns of it, or whose vDSO has under 672 bytes to spare.
  A Unix socket cannot be polled for its `connect`, and TCP's gives `EALREADY` or `EISCONN` when it is made again.
- A socket's timeout begins again if `ppoll` finds it ready and another thread takes the data first.

**Tests.** Those commits have tests of thirteen calls under both kinds of stop, and of moves by each engine. They went with the code. None went back a release, closed a descriptor under a sleeper, or parked a thread.
