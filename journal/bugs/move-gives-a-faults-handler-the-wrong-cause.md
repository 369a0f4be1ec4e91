# A move gave a fault's handler the wrong cause

**Found by** an independent test of a task's memory.

**How it showed.** If a freeze came between a page fault and its `SIGSEGV` handler, the handler's context had no address and the wrong trap, so a write passed for a read (`move-gives-a-faults-handler-the-wrong-cause`).

**Cause.** The kernel keeps those in the thread until it makes the handler's frame. They were declared irrelevant, as if that had always been done. The copy got the waiting signal without them.

**Fix.** A thread that is stopped with a fault waiting is let into its handler first, under both engines. It runs no instruction of its own meanwhile.

**A wrong guess.** One `PTRACE_CONT` was not enough under CRIU. A thread that job control has stopped still owes its new tracer an interrupt, and stopped for that first.

**Tests.** `TestAStopLeavesNoFaultWaiting`, and the script under both engines.

**Cost.** One more `ptrace` call for each thread that is stopped outside a system call.
