# A signal to a frozen source's process id was lost

**State: fixed until the release, for both engines. After the release it is still open, and no mover can close it.**

Either engine reads the signals that wait once, in the freeze. A signal that `kill` or plain runc sent later stayed with the old copy, and ended with it. Under CRIU that window held the whole restore.

## Options

| Option | Result |
|---|---|
| Make `kill` fail while the task is frozen, with a BPF program on the security hook `task_kill` | It is the only one without a window. The test machines refuse to load such a program, with `EPERM`, so it was not built. |
| Read the queues just before the old copy is killed, and send them on | Not built. It needs a message after the release, which a crash or a partition loses, and which can arrive after later signals. A host may not signal another host's task. It also leaves the window of the proof below. |
| Ask the mover once more, as the agent releases | Not built. It adds a round trip to every freeze, and gains a millisecond of the window over the next row. |
| **Watch the frozen source, and abort the move** | Chosen. `perch run` already does that for its own signals. |

The watch (`criu/latesignals.go`) reads each process's mask of waiting signals once a millisecond, or every 10 µs for each process of a tree of over 100. Only if one waits does it read the queue, by BPF, to tell a signal that was sent from a timer's. Without that, a task with a quick timer could never move.

It counts from the stop, so it also aborts for a signal that the engine would still have carried. A task that is signalled from outside more often than its freeze lasts does not move until that ends.

## What cannot be fixed

`kill` returns zero for a process until its parent has collected it, even after `SIGKILL`. Whenever a mover last reads the old copy's queue, that copy is collected later. So some `kill` can always succeed and reach nobody, as it does with any process that is ending. Only the kernel could fail that call.

What is left:

- The time from the watch's last look before the release until the old copy is collected. A signal that is found before that copy is killed is named in the mover's log.
- A signal that is sent to one thread, by `tgkill`, and the five that a mover uses itself: `SIGSTOP`, `SIGCONT`, `SIGKILL`, `SIGCHLD` and `SIGTRAP`. So is `SIGURG`, which an older runc sends by mistake.

## Tests

`TestASignalAfterTheLastRoundKeepsTheTaskWhereItIs` holds the target's mover after its restore, under each engine. Without the watch it never sees the source resume. `TestASignalAfterTheLastRoundIsCarried` is still expected to fail.

## A second look

Nothing new closes the window after the release, so the proof above stands.

A signal to a single thread could be found, and that is not built. The watch would need every thread's mask as of the stop, which lengthens each freeze, and again at each look. Only `tgkill` from outside the task sends such a signal: `kill` with a thread's id goes to the whole process, and is watched.

## Many processes

**Found by** an independent test of moves (`move-loses-an-early-signal-to-many-processes`). Each look read `/proc/PID/status`, so the watch rested 250 µs for each process. With 200 processes it lost 7 signals of 15, which had come 8 to 44 ms before the restore ended.

For a tree of over four processes it now reads each mask straight from the kernel, and rests 10 µs for each. The script then lost none of 15 that came over 5 ms early. That costs one walk of the machine's threads, beside the freeze. The window still grows with the tree, to 10 ms at 1,000 processes.
`TestAQuickLookAtManyProcessesMissesNoSignal` checks that look. The script goes by the clock, so it is no guard.
