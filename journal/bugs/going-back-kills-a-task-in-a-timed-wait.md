# Going back to 0.7 killed a task in a timed wait

**Found by** an independent test of [the fix for timed waits](move-ends-a-timed-wait.md), commit 9b687222. No release had it.

**How it showed.** A task moved at 0.8 while a thread was in `select` with a long timeout. The cluster went back to 0.7, which moved the task by CRIU. When the wait ended, the task died of `SIGSEGV`.

**Cause.** The thread stayed in the waiter, code that the move had added to the vDSO, for as long as its wait lasted. 0.7 gives a restored process only the gate and the finisher, so the gate's jump led to zeros. The design had assumed that a cluster's version never falls.

**Fix.** The waiter was taken out, since nothing can change what 0.7 restores. The cost is that a move ends timed waits with `EINTR` again.

**Test.** The script `going-back-kills-a-task-in-a-timed-wait`.
