# What a standby carries

[standby.md](standby.md) has the engine, and [standby-threads.md](standby-threads.md) its threads and the freeze's speed. This entry has the other kinds of state. All ran on one machine, with Linux 7.3.

## Two wrong answers of CRIU's moves

[kernel-state.md](kernel-state.md) had reasoned both. Each was reproduced in `tests/memory` before its fix.

**A mapping lost the lock of its descriptor.** CRIU opens each mapping's file anew, so closing the descriptor freed an `flock` or an OFD lock that the mapping had kept. The copy now maps the file again through the descriptor, which may be another process's. The written pages of a private mapping are read first, and put back.

At first only an open file that was locked at the move was joined again, since release 0.6 refuses traits that it does not know. So a lock that was first taken *after* a move by CRIU still ended with its descriptor. Now every mapping that shares its open file with a descriptor is joined (`criu/joined.go`), and only a cluster of version 0.6 keeps the old rule. That costs a SQLite server one more visit in the freeze, which was not timed. A standby does the same in its freeze.

**A wrong guess:** that every mapping could be joined. Each process then got its own copy of the written pages of a private mapping, and a test's forked workers swelled from 54 to 176 MiB. In a task of several processes such a mapping is again joined only if it is locked. That much of the bug stays open.

**A file lost `POSIX_FADV_RANDOM`.** That, `SEQUENTIAL` and `NOREUSE` are carried. They change only speed, so they travel in a field that 0.6 passes over. An overlay keeps them in its lower file, which is not read, so there they are still lost.

## A container's own credentials

A standby that `runc` starts has the container's user and capabilities, and so may not choose its threads' ids.

| Option | Verdict |
|---|---|
| Start it with more capabilities, and drop them | Not built. Its files would be opened with those, and the runtime's configuration would no longer be the container's. |
| Clone and end threads until the id comes up | Not built. Ids reach millions. |
| A helper process in the namespace, which sets `ns_last_pid` | The prototype's way. It must be started, and it holds an id that a thread may need. |
| A `vfork` child for each run of consecutive ids | **Chosen.** It writes one file and exits, in 15 lines of assembly. |

A standby that may choose ids still uses `clone3`, since other processes of its namespace cannot disturb that.

`prlimit` on another user's process needs `CAP_SYS_RESOURCE` even to read, so the standby sets its own limits. Only a hard limit that must rise is set from outside. Priorities and affinities are set from outside, since to raise them takes a privilege.

The default limits on processes and pending signals follow a host's memory, so without that capability no task could use a standby on a smaller host. CRIU ignored the failure, and left the task with both of its own limits. Both engines now lower those two, and refuse for any other before the freeze.

**Files are opened with the credentials that the source had then.** If the source has given up privileges, the standby's first thread does so in the first round, and a spare thread, the founder, keeps the first credentials until the freeze. Each descriptor is opened by whichever of the two is like its `f_cred`. A third set of credentials is refused by the witness.

A wrong guess: a thread's `cred` is not its own while it is inside a call of an overlay file system, which lends it the mounter's. That refused 8 of 14 moves of a container that wrote to its layer. `real_cred` is read now.

## Mapped files

A mapped file may be missing on the target, half written or replaced until the freeze, and the stream has no way back to ask for pages again. So anonymous memory holds a file's place, and the pages that are sent, until the target's file has the source's size and ELF header. It is mapped then, and given those pages back. Shared mappings wait for the freeze, so a standby that is given up earlier has touched no file. A file that is cut short in place drops the standby's own pages; the freeze counts them, and refuses.

Three ways in which the copy's areas could never merge again, so that `mremap` failed for good, were found by an independent test and by the witness:

| Cause | Cure |
|---|---|
| A file's pieces came from different opens | All areas of one open file are mapped together. |
| An overlay does not merge neighbours as it maps them, and the source's merged when they were registered | The list joins them first. |
| Anonymous pieces that were not writable each got their own `anon_vma` | Such a piece is made writable and touched before it is closed. The same is not done for a file's private pieces. |

`i_ctime_nsec` has a bit that any `stat` sets. Until that was masked, every file seemed to have changed.

**Tracking cut a growing shared mapping in two,** at the source and under both engines. A registration began at such an area's listed end, and so took just its new tail. Registrations now run through every area that the kernel accepts.

**A standby's stack once grew by itself,** which the witness refused. The likely cause is that another process read its `cmdline`: that still pointed into its first stack, which happened to lie just below the source's. The layout is now set in the first round. This was not reproduced.

**Sparse memory swelled,** from 12 to 1,034 MiB, since each lone page that was written under `MADV_HUGEPAGE` took a huge one. A standby now has huge pages off until its last round, except while it faults in the blocks that were huge at the source.

## Memory that is locked

An area is locked in the standby as soon as it is mapped, since `mlock` in the freeze would walk all its pages. Pages are dropped with `MADV_DONTNEED_LOCKED`. Locking a file's private area copies its pages, so the freeze then counts those against the source's.
`mlockall(MCL_FUTURE)` is still refused. So are named areas, since the test kernels lack them.

## Timers that send signals

`ITIMER_REAL` may fire in either copy at any moment of the freeze. It is read after the signals that wait, and one that has fired since is set to fire at once, where its two signals become one. The witness compares "set, or its signal waits", and neither by itself. A row with a period of 1.5 ms tests that.

A POSIX timer's signals do not merge, and carry counts of overruns. But a stopped process takes none, so a timer's only change is to fire once, and that leaves its deadline as it was. The copy gets that deadline even if it has passed, and no copy of the signal. It fires at once, and its own kernel counts the overruns in the right phase. The witness compares "set, or its signal waits" here too.

| Not exact | What happens |
|---|---|
| The last signal that was taken had overruns, which `timer_getoverrun` still shows and no call sets | **It is lost,** under both engines, and listed. The witness refused it at first, which sent every task with a quick timer to CRIU, to lose it there. Only taking a signal sets it, and that also moves the deadline beyond the freeze's ticks. |
| A timer has been set again while its signal waits, or one of processor time has fired | Refused. |
| A timer's signal waits ahead of another sender's, with the same real-time number | It came after that. [That is fixed](bugs/move-disturbs-timers-and-waits.md), as are the last overruns of some timers. |
| A periodic timer of `CLOCK_REALTIME` with a relative time has come due | It is set by the time of day from then on, as under CRIU. |

## Clocks

A standby's offsets are worked out from the two hosts' times of day, so a target that was ahead made the task's clocks jump. Each round now starts with a reading, and the freeze refuses if even the soonest shows a lead of over 250 ms. A smaller lead passes for a longer freeze. To ignore the time of day would turn every delay of the preface into a wait in the freeze.

## Another vDSO

The vDSOs of Debian's cloud kernels were taken from their packages and compared by section:

| Releases | What differs |
|---|---|
| 6.12.122 and 6.12.124 | Only the notes, which name the build |
| 6.1.0-60 and 6.1.0-61 | Only the notes |
| 6.1.0-47 and 6.1.0-60 | The notes, the code and the symbols |

So the notes no longer count, which should let a drain for a small update use standbys. No move between two kernels has been run. For other code the standby would need the old vDSO as plain memory, with a jump at each entry, and the witness would have to be told of that. [It now has](hosts-differ.md).

## What the benchmark's servers needed

Under `runc` and containerd, redis, memcached, the JVM, Node 20 and the SQLite server needed only the container's credentials and streams, the JVM's lock on its mapped counters, and V8's protection key. That Node has no ring.

## Sockets without ports, FIFOs and files without names

[standby-descriptors.md](standby-descriptors.md) has those. [docs/reference/engines.md](../docs/reference/engines.md) lists what is still left to CRIU.

## Still wrong

Each is an [open bug](../README.md#known-issues).

**A signal that reaches the source after its release is lost.** See [bugs/late-signals.md](bugs/late-signals.md).

**A robust mutex in a shared file** was marked as abandoned by whichever copy ended. [That is fixed](bugs/move-abandons-a-robust-mutex.md).
