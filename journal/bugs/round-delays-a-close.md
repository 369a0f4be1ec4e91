# A move delays a running task's close

It is still open. `TestAPortIsFreeOnceItIsClosedDuringARound` shows it.

**Cause.** A file is released with its last reference, and nearly every way to look at another process's descriptor takes one: the kernel's `task_file` iterator, `pidfd_getfd`, and even a lookup in `/proc/PID/fd`. If the task closes the file in that moment, the release is the mover's, and comes some microseconds after `close` has returned. It comes later if the mover loses its processor.

**What a program sees.** Its port is still taken, or `IN_CLOSE_WRITE` is late. And a socket that it closes without `EPOLL_CTL_DEL` can still report an event.

## The attempt

Two programs opened a UDP socket, spun for a moment and closed it, for ever. One counted `EADDRINUSE`, and the other events of a closed socket. Neither counted any when it was left alone. The machine's load was about 300 on 32 cores, so the counts say only which readers matter.

A prototype read a standby's records by the addresses in the round's snapshot, which holds nothing, and left out the iterator by which pre-copy looks for hazards.

| Reader | `EADDRINUSE` today | With the prototype | Events today | With the prototype |
|---|---|---|---|---|
| 1,000 of a standby's rounds | 72 | 0 | 38 | 0 |
| 1,000 of its dry runs | 308 | 0 | 292 | 0 |
| 200 runs of the checks before a move | 131 | 125 | 135 | 123 |

So the iterators are the whole cause in the rounds. But a move has about ten rounds and one run of the checks, and would keep four tenths of its exposure. Those checks name every descriptor through `/proc`, and borrow sockets to call `getsockopt`. Each round of files also looks up every descriptor that is not a socket.

| Option | Verdict |
|---|---|
| Hold nothing in the rounds | It works, but leaves the bug. A record could then be of a freed socket, so it must be checked against the file's life before the standby is made from it. Not kept. |
| Hold nothing in the checks either | Each would need the kernel's members in place of a call, and a kernel without BTF would have no checks. Not built. |
| Stop the task for the checks | It is exact, but adds a second pause that grows with the descriptors, and a dry run must not stop a task. Not built. |
| Have the task's `close` wait in BPF while the mover holds a file | It would cover every reader at once. But such a program can only spin, and hooks every `close` on the machine. Not built. |
| Leave the checks of descriptors to the freeze | A standby needs few of them, so this and the first option would nearly cure its moves. A move by CRIU would be frozen in vain for what is now refused at once. Not built. |

A second reading for 0.8 found five iterators that hold files: the standby's, pre-copy's, and three in package `inodes`. The checks list descriptors in `/proc` at dozens of places.
A program that binds again at once also gets the same addresses for its next socket, so a record that is read without a hold must be checked by the socket's inode number, before and after. Nothing more was built.

The tests' `random.c` and `restless.c` still try a `bind` again, and the activity `watches` still waits for its event.
