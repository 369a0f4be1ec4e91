# A handler over the vDSO moved with half a reading

**Cause.** In a time namespace the vDSO checks its reading of the host's clock, and then adds the namespace's offset. Threads already ran out of the vDSO before a move. But a signal's handler that had interrupted it returned there afterwards, and added the target's offset to the source's reading.

**It was likelier than its entry said.** A thread is let out of the vDSO in bursts, and those deliver its pending signal. The burst then ended at the handler's first instruction, which counted as outside. So, by reading, a program with a fast timer met it in most moves that found it in the vDSO.

| Option | Verdict |
|---|---|
| Look only at threads that block a signal which has a handler | Useless. Every thread of a JVM does, and `SA_NODEFER` hides a handler. |
| Keep the source's vDSO data as plain memory | Wrong for a thread that was stopped before `rdtsc`, and it needs each kernel's layout. |
| Mend the frame | A stale frame cannot be told from a live one, and finishing its call would write through a dead pointer. |
| Block signals during the bursts | A tracer that died would leave them blocked. |
| **Search each thread's stack for the frame** | Chosen. |

**Fix.** `trace/handlers_amd64.go`. A frame holds the address of the vector registers, at a fixed distance above itself, so one word in each 64 bytes is tested. The search goes from the stack pointer to the thread's own data, or for 128 KiB, and follows a frame from an alternate stack to the one below.
A thread with such a frame runs on in bursts, which may now pass `rt_sigreturn`. If its handler needs another call, the task runs for a moment and is stopped again. If that lasts, the move is refused.

**Wrong guesses.**

- The first version read stacks with `process_vm_readv`. That sets `MMF_HAS_PINNED` for good, and the copy of such a process fails while any thread on the host is in `process_vm_writev`, as a target's mover is. Several tests failed beside other movers. It now reads `/proc/PID/mem`.
- To stop the task again at once was not enough. On crowded cores the thread never got a processor between two stops, in 5 runs of about 70. The pause now grows.

**What is left.** A handler that has used over 128 KiB of stack, or that has switched to another context, is not found. A stale frame in a buffer that a sleeping thread has never filled causes a needless refusal; no program has shown that.
Go's handlers leave stale frames on stacks beside its threads' own, and those are told by the alternate stack that they name.

## A deeper search: tried, and not kept

`deep-handler-reads-a-wrong-clock` is what the bound of 128 KiB leaves. A build with a bound of 8 MiB was played against its script, and against `old-signal-frame-keeps-a-waiting-task-from-moving` with a buffer of 256 KiB.

| Bound | A live handler with 256 KiB on its stack | A stale frame in an unfilled buffer of 256 KiB |
|---|---|---|
| 128 KiB | Missed | The task moves |
| 8 MiB | Refused, rightly | Refused at every try, wrongly |

The two stacks look alike: a frame that returns into the vDSO, far above the stack pointer. So any bound trades one fault for the other, and programs with a large buffer are likelier than handlers with one.
