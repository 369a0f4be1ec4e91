# A stop cuts an unbuffered Python's print short

It is **fixed only in part.**

**Cause.** Any stop of a thread ends a blocking `write` or a `recv` with `MSG_WAITALL` that is half done, and the call returns a short count. `SIGSTOP` does the same. Most programs go on from that count. Python with `-u` or `PYTHONUNBUFFERED` drops the rest, and exits with 0: a test printed 65,537 bytes of a million.

| Option | Verdict |
|---|---|
| Repeat the call for the rest, through code of ours that adds the two counts | Exact, and not built. That code must outlast the mover, and a thread that is cancelled in it [skips its cleanup](move-still-disturbs-a-program.md). |
| Enlarge the pipe, write the rest for the thread, and give it the whole count | A mover that is killed between the two steps loses or repeats data, and for every program. Not built. |
| Refuse while any thread waits in such a call | Nothing shows how much it has done. Every pipeline with a slow reader, and every server that waits for a header with `MSG_WAITALL`, would never move, though they lose nothing. |
| Refuse only the program that is known to drop data | **Chosen.** |

**Fix.** Before either engine stops a process, `trace.AwaitPrint` looks whether it is an unbuffered Python with a thread that waits in a write of over 4,096 bytes to descriptor 1 or 2. It waits 20 ms for that to end, and then fails the attempt.

**What remains.**

- A print that begins between the look and the stop, or that is running, and not waiting, when a stop or the throttle meets it.
- A Python whose program has another name, as under uWSGI, and any other code that ignores a short count.
- A Python that always waits so is never moved live.

**Test.** `TestAnUnbufferedPythonIsNotStoppedInALongPrint`, which failed before.
