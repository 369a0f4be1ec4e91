# Commands of `perch exec` outlived their task

**Found by** an independent test of the promises for operators.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `exec-outlives-a-task-that-has-moved-before` | tcpdump hung after a program's second move, or its deletion. | The command waited for the device to go. A namespace that a move made keeps that for as long as anything is in it. | It also looks at the task's record. |
| `exec-leaves-its-commands-children` | A shell's pipeline ran on. | Only the first process was killed. | So are all that have its mount namespace, which is made for it. |
| `exec-crashes-at-a-quit-key` | Perch dumped its goroutines, and ping ran on. | SIGQUIT was not caught. | It is passed on. |
| `exec-leaves-the-terminal-without-echo` | A shell that was killed left the terminal raw. | Nothing restored its modes. | Perch does, unless a living job of another's has it. Requiring Perch to be in the foreground failed, since the shell had taken that. |

A process group was rejected on paper: it would take the terminal from the command, and miss an interactive shell's jobs.

**Cost.** It looks five times a second. A child that makes a mount namespace of its own is missed.
