# An inventory of what CRIU may drop

**The problem.** An independent test of 0.5 found over twenty kinds of state that a committed move had changed, from file locks to an eventfd's mode. Each earlier one had got its own reader, record and setter, and nothing checked that a setter had worked.

| Option | Verdict |
|---|---|
| Compare all of `/proc`'s text between the copies | Rejected on paper. Inodes, mount ids and counters differ, so it needs a list of exceptions, and a new kernel's new line would stop every move. |
| Patch CRIU | Rejected on paper. Hosts use their distribution's. |
| **A table of traits, each with one reader for both copies** | **Chosen.** |

A trait has a reader, and perhaps a giver. The source sends the values that are not the usual ones. The target reads its copy, gives what differs, reads everything again, and aborts the move unless all agree.
So a giver that fails, or that undoes another's work, costs a move and never an answer. A target of 0.5 ignores the inventory, and is [made to refuse](bugs/move-to-a-host-of-0-5-drops-a-lock.md) what it would lose. A later one refuses a trait that it does not know.

Much can be set only by the process itself. `trace.Visit` has a stopped thread make calls, by code that leads back to the program by itself if the mover is killed.

Much else can be read only in the kernel's structures: a socket's groups, an epoll set's ready list, a timer's thread. A BPF iterator for each would have been hundreds of instructions.
`peek.Reader` is one small program that reads a word, and the lists are walked in Go, by the names in the kernel's BTF. It needs Linux 5.14, and a kernel that lacks a member fails only the moves that need it.

It is still a list. State that no trait reads passes unseen.

**What it costs,** with [the brake](killed-dump.md). These are the median stalls in ms of five moves of a C program of 8 MiB, with the two builds in turn, on four cores that other work shared. No time was stolen.

| Threads | 0.5 | Now |
|---|---|---|
| 1 | 55, 53, 51 | 55, 70, 56 |
| 200 | 313, 324, 316 | 395, 359, 322 |

A target also builds its BPF probe before the freeze, where it used to wait for the task's next move. Each edge-triggered socket costs the source three more calls, which was not measured.
