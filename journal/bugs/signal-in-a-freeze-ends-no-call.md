# Under CRIU, a signal in the freeze ended no blocked call

**Found by** an independent test of blocked calls. Release 0.7 has it too. It is fixed for a move that aborts, and open for one that commits.

**How it showed.** A Python server in `accept` was sent `SIGTERM` in its freeze. The move aborted, and the server did not exit until its next connection. After a committed move, an alarm that came due in the freeze runs its handler, but `pause`, `sigsuspend`, `select`, `ppoll`, `read` and `accept` go on waiting.

**Cause.** Linux notes in a stopped thread's result whether a handler ends its call. CRIU turns that into a plain repeat, in the images and in the thread, so the handler runs before the call.

**Fix.** An abort gives such a thread the registers that it had at the stop, if that repeat is all that differs.

**A failed attempt for a commit.** The source sent each blocked thread's call and result with its sleeps, and the target put them back just before it continued the task. All six calls still waited, whether that was done for every thread or only where a signal was pending.
The reason was not traced. Probably the restored thread takes the signal on its way to the stop, so that the repeat is already in the handler's frame.

**Left to try.** Have the images show the call as ended with `EINTR` if a handler without `SA_RESTART` is due, or block the signal until the call has been put back.

**Tests.** The script of this name, and `alarm-in-a-freeze-ends-no-call`, which is expected to fail.

**The mend for aborts ended a Perl server that nobody had signalled,** as an independent test found (`aborted-move-ends-a-perl-server`, `aborted-move-fails-a-call-by-its-own-sigcont`). Perch continues a task by `SIGCONT`, whose handler then ended the call. A process that catches that signal keeps its rewound calls, and so keeps this bug after an abort too.
