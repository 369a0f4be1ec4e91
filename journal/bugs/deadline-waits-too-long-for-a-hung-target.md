# A deadline waited too long for a small task's hung target

**Found by** an independent test of the fixes to deadlines.

**How it showed.** A small container's first target hung as it created the container, and the other needed 3 s. The move was never taken back, and the task lost its memory after 25 s: `deadline-waits-too-long-for-a-hung-target`.

**Causes.** A source named a move as held up only until the task was ready to freeze, and a small task has its turn before its target is ready. The leader would also have left the next target only 2 s.

**Fix.** A move that has its turn is named too. The next target gets at least a third as long as the first has had.

**A wrong guess.** Only the second cause was seen at first, and its fix changed nothing.

**Cost.** If all targets need over three quarters of the time that a deadline leaves for a live move, the task goes cold, though it might just have made it. [A later fix](deadline-leaves-slow-targets-that-had-time.md) narrows that.

**Test.** The script.
