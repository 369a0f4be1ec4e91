# A move told each parent that its child had stopped

**Found by** an independent test of memory.

**How it showed.** After a move a parent got `SIGCHLD`, `waitpid` reported a continued child, and a blocked `SIGTSTP` had gone (`criu-move-tells-a-parent-of-its-childs-stop`).
With the first version of [the brake](../killed-dump.md) it was worse: a parent that stops when its child does stayed stopped.

**Cause.** Both copies are held by `SIGSTOP` and let go by `SIGCONT`, which Linux reports to parents.

**Fix.** `jobcontrol.go`. While a parent is still stopped, it is made to collect that news and its signal. One waiting `SIGCHLD` stands for all that follow it, so it gets another if a child has really ended or stopped.
This is done before the dump, so that a target of 0.5 never gets the signal, and again after the restore and as the tree goes on. A stop signal that `SIGCONT` has discarded from a process is sent again.

| Rejected on paper | Why |
|---|---|
| Hold the tree by ptrace | It would run when the mover died. |
| Set `SA_NOCLDSTOP` meanwhile | Setting the default action discards a waiting `SIGCHLD`, which a reader of a signalfd needs. |

**Tests.** `TestStateIsCarried` (`handling_parent`, `reading_parent`, `bereaved_parent`), the script, and `holds-parent-that-stops-with-its-child`.

**Cost.** Each parent is visited three times in the freeze. A blocked stop signal that was sent to one thread is still discarded.
