# A standby flipped a bit where a thread's stack had been

**How it showed.** The independent tester ran a program that keeps ending threads and mapping fresh memory over their stacks. After a move with no fault, one byte of that memory was 1. Six containers of six met it within about 25 moves. CRIU's moves were right.

**Cause.** [The fix for robust mutexes](move-abandons-a-robust-mutex.md) had the target hide each standby thread's list just before the freeze, by flipping a bit of its head. Resume flipped it back for every thread that was left.
If the source's thread had ended and its stack had been reused, the head was the program's data. The last round ended that thread, so nothing flipped the bit back, and its page had not been written, so it was not sent again.

| Option | Verdict |
|---|---|
| Remember each flip, and undo it when its thread ends | It would work, but a forked child and a moved mapping would each need their own undoing. |
| Flip only in processes that map a shared file | That makes it rarer, and every JVM maps one. |
| **Flip nothing at the target** | Chosen. The flip guarded the time between the mapping of shared files and the last pages, but anonymous pages come first. |

**Fix.** The target's hiding is deleted. What it still guarded is a list whose head lies in a file's mapping, in a thread other than the first. A standby refuses that beside any shared mapping, so CRIU moves it.

**Lesson.** A standby's threads and its pages are of different moments until the freeze, so nothing may be written on the strength of both.
