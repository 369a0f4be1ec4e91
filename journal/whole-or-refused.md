# A move carries everything, or is refused

## The problem

CRIU reports success for a dump that has lost things. Scripts showed moves that committed and then lacked kernel keys, a Landlock
sandbox, a periodic timer, the freeze in the monotonic clock, a subreaper's daemon, or part of a UDP queue. Programs and containers each had
their own six steps and their own checks, nearly all of them in the freeze.

There is now one `Pipeline` over a `Workload`, with a table of checks and a table of carriers. Each loss is either carried beside the images or refused.

## Keys, Landlock and MDWE

/proc shows none of them.

| Option | Result |
|---|---|
| Ask each thread by ptrace | Built in an earlier release, and withdrawn: it lengthened the freeze with every thread. |
| A seccomp filter that reports those calls | Not built. It misses containers without a listener and every task that is already running, and the calls fail after a move. |
| A BPF task iterator | Chosen. It needs nothing of the task. Building it takes 65 to 80 ms, before the freeze. A pass took 4 ms on a busy machine for 200 threads, and under 1 ms in a program's own PID namespace. |

The instructions are built in Go from the running kernel's BTF, so there is no compiler and no object file. Landlock's place in a thread's
security data is chosen at boot and is in no type, so a spare thread enters a domain and the probe sees which word changes.
A key that a program adds to the session keyring of whoever started it looks like theirs, so each program gets a keyring that holds only that one.

## Clocks

CRIU restores the monotonic clocks to their values at the dump.

- Adding the difference of the two wall clocks would make a lease depend on NTP. Instead the source stamps its stream, and the target keeps the stamp that came soonest.
- Editing the image before the restore would lose CRIU's own start, which is over 100 ms where it must probe the kernel. So the image is a named pipe, filled when CRIU opens it.

A move of 400 MiB that took 1.6 s left the clocks 2 to 3 ms behind.
A wrong guess: that timers could go by the same estimate. CRIU sets the clock a moment after it reads the image, and a test saw a futex wait end early by the task's own clock, probably for that reason. Timers and sleeps now go by the offsets that the restored process really has.

## Sleeps

On x86 CRIU turns a restartable sleep into `EINTR`, in the images and in the source's threads too.

| Option | Result |
|---|---|
| Repeat the call from the image | Rejected on paper. A relative timeout would begin again at each move, so a program that handles `EINTR` would be worse off. |
| Repeat it with a shorter timeout | Rejected on paper. That overwrites a register which the caller may rely on. |
| Make the shorter call under ptrace, interrupt it, and give the registers back | Chosen. The kernel then holds its own note of the deadline, which the iterator had read. The same code serves an abort. |

The first version lost sleeps in one run of four: a thread that CRIU has just let go shows as "running" in /proc, and was taken to be in no call.

## Smaller ones

- **A logger's socket.** CRIU's `ext-unix-sk` failed with "Unix socket without peer", since CRIU runs in the task's network namespace and the logger is outside. The descriptor is now disconnected for the dump. That needs CRIU's first notice, which go-criu's client does not pass on, so `worker.go` replaces it.
- **A subreaper's daemon.** CRIU sets the flag after its helper has ended. The program is made a subreaper by ptrace while the clocks' pipe holds it back, which rules out `RstSibling` for that restore.
- **A group's datagrams** went to other sockets and overflowed them. Connecting each socket for the refill would take it out of its group; `SO_INCOMING_CPU` steers without that. Every delivery is checked.
- **An empty datagram** is shown to only one walk of a queue, so the socket is marked, and a second try is refused until it has been read.
- **Datagrams behind an error** are refused. A peek takes the error, and only some errors could be put back.

## What the checks cost

Listing a tree reads a file for each thread: 2 to 12 ms for 200. The first version did so eleven times in a freeze, and moved 4,000 threads in 11.1 s where 0.4 took 7.5.
With one list of a held tree that is 6.7 s. Reading the sysctls again took 17 to 23 ms after the dump; a comment said that this overlapped the restore, but the transfer
sends its last block only when the step has ended. It now runs beside the dump.
