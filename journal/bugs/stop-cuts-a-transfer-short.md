# A stop cuts a blocking transfer short

**Cause.** Any stop of a thread ends a blocking `write`, or a `recv` with `MSG_WAITALL`, that is partly done, and the call returns a short count. `SIGSTOP` does the same. Most programs go on from that count. Python with `-u` or `PYTHONUNBUFFERED` drops the rest, and exits with 0: a test printed 65,537 bytes of a million.
A move stops a thread as its rounds begin, in the throttle, and in each try of its freeze, so an aborted move did it too. A dry run stops nothing.

## Options

| Option | Verdict |
|---|---|
| Refuse while any thread waits in such a call | Nothing shows how much it has done, and a call can begin between the look and the stop. Every pipeline with a slow reader would never move. |
| Refuse only an unbuffered Python that waits in a long write | The first fix. It had that race, knew one program, and pinned it. Deleted. |
| Enlarge the pipe, write the rest for the thread, and give it the whole count | A mover that is killed between the two steps loses or repeats data, and a receive cannot be helped. |
| Repeat the call for the rest, and have the tracer add the counts | The call may wait for ever. If the tracer dies, the program gets too small a count, and sends bytes twice. |
| Have the thread make the remaining calls and add the counts, in code that stays in the process | **Chosen:** the finisher, in `internal/linux/trace`. |

## The finisher

At each stop the tracer reads the registers, as it did already. If they show a positive count that is less than was asked, and the descriptor is one on which that call is whole, it writes a frame of 352 bytes below the red zone, and points the thread at 173 bytes of code in the vDSO's padding.
One `PTRACE_SETREGS` makes the change, so a tracer that dies leaves either the short count or the whole call. A later stop that cuts the finisher's own call folds the counts back into the program's registers, and begins afresh.

It covers `write`, `writev`, `send`, `sendto` and `sendmsg` to a pipe, terminal or stream socket, `sendfile` to a socket or file, `recv`, `recvfrom` and `recvmsg` with `MSG_WAITALL`, `getrandom`, and reads of `/dev/zero` and `/dev/urandom`.
It also covers `pwritev2` and the other calls with an offset, which it finishes in their plain forms if seccomp allows those, and `sendmsg` and `recvmsg` with control data on TCP. A cut `MSG_PEEK` has consumed nothing, so it is simply made again, unless `SO_PEEK_OFF` has it go on like any `recv`.
`MSG_OOB` goes with the last call: a Unix socket marks nothing until a send is whole, and TCP marks each part even without a stop.
`splice` and `copy_file_range` return short counts without any stop, so their callers loop.

| Question | Answer |
|---|---|
| Why does it wait in `ppoll` first? | A handler must end the call with its count so far. With `SA_RESTART` a fresh call that has moved nothing would be repeated, and musl's or a new glibc's `pthread_cancel` would never end it. `ppoll` also sees a reset without taking the error from the program's next call. |
| What if seccomp forbids `ppoll`? | The tracer runs the thread's filters on that call, and leaves it out unless they allow it. The other calls have the program's own number. |
| Is there room on the stack? | It takes 480 bytes with the red zone. A goroutine has the least: 800 bytes, of which Go's wrappers of a call use up to 248. |
| How does it move? | The frame is ordinary memory. The target writes the code into its own vDSO: a standby if a thread is there, and CRIU's copy as a trait. A host of 0.6 would not, so that move is refused while a thread is there. |
| Which vDSO, after a change of kernel? | The one in the auxiliary vector. CRIU drops the one that it has added, and may put the next elsewhere. |

**Three wrong guesses.**

- An entry in the vDSO's `.eh_frame_hdr` was to let `pthread_cancel` unwind through the code. The cleanup was still skipped, since unwinders take only addresses within a loaded segment, and the padding lies beyond it. So the one `syscall` instruction is a gate of 6 bytes in the first program header's physical address, which nothing reads.
- The throttle dropped a thread that had not stopped by the end of its hold, as one that waits for a processor does not. It had been interrupted all the same. The throttle now waits for such a thread, and lets it go at once.
- A thread that takes over 250 ms to stop was thought to be rare. An independent test on crowded cores met one in 2 of 34 moves, and one of those cut a `send` short. A runnable thread now has 1 s. After that the others run on, and the tracer stays for up to 10 s with each that is runnable or in a transfer. Meanwhile the task's other processes stay stopped.

## What remains

These lose the rest, and are listed as `move-can-still-cut-a-transfer-short`:

- **A mover that is killed between its stop of a thread and its look at it.** Nothing can be put in a thread's way without stopping it first. CRIU's freeze has no such gap, since `SIGSTOP` outlasts the mover, and the next one looks. Nor is a thread looked at that gets no processor for 10 s.
- **`recvmsg` with `MSG_WAITALL` and room for control data**, on a Unix socket or once such data has come. The kernel has overwritten the size of that room, and a call without it would drop the descriptors that come later.
- **`MSG_ZEROCOPY`.** A second call would give a second notice, and shift the numbers of all later ones. Without the flag, the first notice could free the buffer while the rest is still read from it.
- **`RWF_NOSIGNAL`.** That is a sixth argument, whose register the finisher needs. A plain `writev` could kill the process with `SIGPIPE`.
- Processors other than x86-64, and a vDSO with under 512 bytes to spare after its code.

**A refusal cannot help with those calls.** It would have to come before the stop, which does the harm. But nothing then shows whether a call has moved any bytes, so every daemon that idles in such a `recvmsg` would be pinned, and a call could still begin between the look and the stop.

**The killed mover was tried with `SIGSTOP`.** Linux lets a tracer set a thread's registers only once its call has ended, so there are always two steps. Only a hold that outlasts the tracer can bridge them: job control, or the freezer of cgroup v2.

| Trial | Result |
|---|---|
| `SIGSTOP`, a tracer that ends at once, and another that looks and sends `SIGCONT`, three times | All 14 kinds of transfer stayed whole. |
| A throttle that holds so, for half of every 10 ms, for one second | The parent got 201 `SIGCHLD`s, and a thread that slept in a timed `recv` got 99 `EINTR`s. |

So it would make every throttled move disturb its task, to close a gap of microseconds, and a killed mover would leave that task stopped. It was not kept.
For a standby's freeze alone it is left to try, as is v2's freezer before the stop. Neither would close the gap in the throttle, or as the rounds begin.

These differ from a call that was never stopped:

- A socket's timeout begins again at the stop.
- Control data for TCP is given again with the rest, so a program that asks for a timestamp gets up to three.
- A Unix socket that is shut down in only one direction does not wake `ppoll`, so its sender waits until the peer reads or closes.
- `ppoll` holds only the descriptor's number. So [most Unix sends of a process with threads now leave it out](finisher-sends-to-the-next-connection.md), which mends the last point for them too.
- A cancellation that arrives in the few instructions between two calls skips the cleanups that rely on unwinding.
- Unwinders no longer know the vDSO's last function, whose row the gate has taken.

The half-shut socket is `finisher-changes-a-call`. `unix_poll` reports room only by the bytes that are queued, so nothing but a blocked send hears of that shutdown. These cures were reasoned, and the first has since been taken for those sends:

| Cure | Why not |
|---|---|
| Send at once, without `ppoll` | A handler with `SA_RESTART` would repeat the send, so musl's `pthread_cancel` would never end it. That trades one hang for another. |
| Give `ppoll` a timeout, and then send nothing to learn of `EPIPE` | The finisher takes a timeout for the call's end, and its code may never change. It would need a third piece of code in the vDSO. |
| Set `SO_SNDTIMEO`, under which no call is restarted | The program's later calls would have that timeout. |

**Tests.** `TestAStopCutsNoTransferShort` has each call under each kind of stop, with handlers, cancellation, a reset and a filter. `TestABlockedTransferStaysWhole` and `TestStateIsCarried/blocked_transfers` move them by each engine.

Two more checks were made once, and are not in the suite. CRIU was made to treat the target's kernel as another for three moves, and the transfers stayed whole. And a Go program with its profiler on, a JVM and Python each wrote to a slow pipe through about 5,000 freezes, and every byte came in order.
What the fix adds to a freeze has not been measured. A thread whose call was not cut costs only a look at registers that had been read already, and CRIU's freeze reads each process's vDSO once more.
