# A look at a task could harm it, though its move then aborted

**Found by** an independent test of memory.

| How it showed | Cause | Fix |
|---|---|---|
| A program that traps its own calls died as its rounds began (`precopy-kills-a-program-that-traps-its-calls`). | The call that opens its userfaultfd raised `SIGSYS`, with every signal blocked. | It is refused, and no detour begins in such a thread. |
| One with a guarded executable stack never answered again (`criu-move-kills-a-program-with-a-guarded-executable-stack`). | CRIU's code in it reads the first page of each anonymous executable area. | It is refused, before the freeze and again before the dump. The brake alone did not save it. |
| A pseudo-terminal's unread lines were reordered and echoed twice (`criu-dump-garbles-a-ptys-unread-data`). | CRIU reads them, and writes them back through the line discipline. | Unread data ends the freeze before CRIU looks. An idle terminal is left to CRIU, as before. No ioctl counts half a line, so the kernel's buffers are read. |

**Tests.** `TestWhatCannotBeCarriedIsRefusedUnharmed` (`trapped_calls`, `guarded_code`, `terminal`), and the scripts.

**Cost.** One more read of each process's `maps` in the freeze.
