# Commands of `perch exec` outlived their task

**Found by** an independent test of the promises for operators.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `exec-outlives-a-task-that-has-moved-before` | tcpdump hung after a program's second move, or its deletion. | The command waited for the device to go. A namespace that a move made keeps that for as long as anything is in it. | It also looks at the task's record. |
| `exec-leaves-its-commands-children` | A shell's pipeline ran on. | Only the first process was killed. | So are all that have its mount namespace, which is made for it. |

A process group was rejected on paper: it would take the terminal from the command, and miss an interactive shell's jobs.

**Cost.** It looks five times a second. A child that makes a mount namespace of its own is missed.
