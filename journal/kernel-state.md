# Equal unless declared irrelevant

**The problem.** The standby prototype listed the state that it carried, and read that list back. A check then found eleven things that it lost without a word,
among them a dropped uid, a `chroot` and Landlock. A list cannot find what is not on it. `internal/linux/kernelstate` turns the rule round: every member that the
running kernel's BTF describes is compared, unless a table gives a reason not to. The standby engine makes this comparison in every move (`standby/witness.go`), and no caller can leave it out.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What BPF does | One program of 18 instructions copies 64 pieces of kernel memory in a system call. Two iterators list threads and areas. All else is Go. | A program generated for each structure, as in the prototype. It would copy less, but lists, trees, paths and a choice by socket family would all be BPF. Not built. |
| A pointer or list that no table names | It must be null or empty. So io_uring, AIO, an LDT, a terminal, children, TLS and MD5 keys need no declaration at all. | An error in `Open`. Every new kernel adds pointers that are null for every ordinary process, and none could then use a standby. |
| Sharing | An object is named after the first entry and member that lead to it. | Numbers in order of appearance. One new descriptor would renumber, and so resend, every later entry. |
| What changes as a process runs | A second stream of bytes, which `Running` leaves out and `Frozen` compares. | Leaving it out always. A wrong offset or sequence number would pass. |
| What is not sent again | An entry whose bytes are the same. Others go as edits. | Hashes. The receiver could not name the member that differs, and an edit of a few bytes is smaller than a hash. |
| Areas | The copy may have merged what the source has split, but not the reverse, since `mremap` fails across two areas. | Merging both sides, which hides that. |
| Files | By name from the top of the mount namespace. A mapping through an overlay has the overlay's name. | Inode numbers, which differ between hosts. |
| Security blobs | Offsets follow from `lsm_list_modules` and each module's structure. `Open` proves them by putting a spare thread in a Landlock domain. | The kernel's `*_blob_sizes`, which are not in kallsyms without `CONFIG_KALLSYMS_ALL`. |

A misspelt name in a table declares nothing, so it causes a difference and never hides one. The danger is a wrong reason, or a wrong bit in a mask:
flags are macros, which BTF lacks. The masks were first written from memory, and have since been checked: see "The masks".

## What went wrong

- The iterator over areas, aimed at one thread of a stopped process, never ended: it starts again after its last area. The first test read gigabytes for ten minutes. Aimed at the process, it ends.
- A structure of one member takes its holder's name, so that `atomic_t` and a plain number match across kernels. That left `signalfd_ctx`'s member, and 6.12's Landlock domain, with no name. Listing what each kernel would compare showed it.
- The mask of `signal_struct.flags` had `SIGNAL_GROUP_EXIT` (4) for `SIGNAL_STOP_CONTINUED` (2). No row showed it; a move by CRIU did. Check every mask against the headers.

## The masks

Each was compared with the headers of Debian's Linux 6.12.124, and with the later patches that renumber `TIF_`, `MMF_` and `FMODE_`. The headers of 7.3 itself were not at hand, so bits that changed after 6.18 rest on the tests' rows.

| Mask | Found |
|---|---|
| `FMODE_BACKING` | **Wrong.** The table had bit 25 before 6.14, but later releases of 6.12 have it at 24. A container's mapped files would have had their layers' names there. The release no longer decides: the file must have either bit, and lie on a mount that no namespace has. |
| `MMF_HUGE_ZERO_FOLIO` | **Lacking.** It moved from bit 23 to 18 in 6.18, so a process that had read an unwritten huge page was refused. |
| `PF_`, `TIF_`, `SYSCALL_WORK_`, the other `MMF_` and `FMODE_`, `VM_`, `SIGNAL_`, `SOCK_`, `FL_SLEEP`, `TCP_NAGLE_PUSH`, `PIPE_BUF_FLAG_PACKET`, the flow label, `LSM_ID_` | Right. |

Both faults gave a needless refusal, and neither hid a difference.

## In the engine

**The freeze decides, and the rounds only warn.** In a round the standby lacks what the kinds set last, and the source changes under the reader. So a round refuses only an obstacle that three snapshots in a row have, or a difference that two rounds have in a member which no kind sets (`mendedMembers`). A mistake there costs a freeze or a fallback, and never safety.
The first two rounds are compared. Later ones are compared only as often as takes a twentieth of the time, since a task may wait minutes for its turn.

The source's snapshot is taken on another thread while the pages are sent. It must end before any descriptor is read: a test once saw a socket in the repair mode that the engine had just turned on.

This is what the comparison found, once it was on.

| Difference | What was done |
|---|---|
| A pipe's second end had `O_LARGEFILE` | Mended. Both ends of one call are kept. |
| A JVM's lock on its counters, which only the mapping holds | **It had been lost in silence.** Mended. |
| An area that had become one in the source stayed two in the standby | **It had been lost in silence,** and `mremap` would have failed. Mended. |
| Keep-alive times were set where the source followed the host | Mended. It refused every memcached. See [standby-connections.md](standby-connections.md). |
| A thread's chosen slice | Mended. |
| The seccomp filter of one container differed from start to start | The order in which it tests for architectures varies, probably since runc takes them from a map. The digest is now of the paths that each of the two possible architectures takes. A random test runs filters that have one digest, and compares their verdicts. |
| The namespaces that a container shares with its parent | Not compared for a container, since the runtime's helpers come and go. A program's still are, but for its clocks. |
| The runtime's streams | Only their flags, owner, locks and duplicates are compared. |
| `f_cred` | Only a socket's ids, and all of it for files of `/proc`, `/sys` and cgroups. An opener with a wider bound on its capabilities than the task's was CRIU, and is passed over. So a standby gives such a file the task's credentials back. |
| The floor of the OOM score, where the mover has `CAP_SYS_RESOURCE` | Mended. Only a guest with all of root's capabilities showed it. |
| After CRIU, the groups of a JVM's socket pair and of memcached's listeners | The pair's are CRIU's, and are passed over like an opener's. The listeners now get the task's. |
| A thread's processors | Left to the engine, since each host gives a thread its own unless it has chosen. |
| `TIF_SINGLESTEP`, `MM_CONTEXT_LOCK_LAM`, `SS_DISABLE`, `TCP_DSACK_SEEN`, ECN's bits, an accepted socket's inheritance, CRIU's unused group of a port, a timerfd's count | Declared, each with its reason. |

redis, memcached, a JVM, Node and a SQLite server have each passed under containerd and under traffic: on a first move in `perch bench`, and in one trial of a move by CRIU and then two by a standby. That trial forced the first engine with a patch, and is not a test.

## Cost

`go test -run '^$' -bench Freeze ./internal/linux/kernelstate`, on Linux 7.3 and a Xeon at 2.8 GHz. One short run, on a machine that was busy with other work; stolen time was 0.
The figures are µs for each item, the process's own 170 µs included. The roofline only copies the item's largest structure. **The aim of 2 µs is met only for areas.**

| Load | Take | Roofline | Encode, unchanged | Decode | Compare | Member by member, as between kernels | Bytes: whole; unchanged |
|---|---|---|---|---|---|---|---|
| 200 threads | 6.0 | 0.24 | 0.32 | 1.2 | 0.42 | 7.4 | 42 k; 31 |
| 10,000 areas | 0.69 | 0.06 | 0.05 | 0.08 | 0.08 | 0.33 | 178 k; 30 |
| 10,000 connections, each with a watch | 4.4 | 0.66 | 0.39 | 0.63 | 0.38 | 3.4 | 1.2 M; 31 |

The schema is 11 kB of each whole snapshot. A profile was flat: a quarter to a third in the kernel, and the rest in masks, copies and maps.
Replacing the map of copied memory with a direct table, with two smaller changes, **was a wrong guess.** In three runs in turn, threads took 5.0, 6.0 and 5.5 µs before, and 4.1, 4.4 and 5.6 after.
But connections took 3.1, 3.2 and 3.5 before, and 3.7, 4.1 and 3.6 after, probably since each displaced copy costs a system call. The table is still in; let it probe further, or revert it.

Since then a snapshot shares the bytes of each entry that is as in the one before, and up to four threads read the sockets. Most openers' credentials are no longer copied.
On three cores, in one run each, decoding 10,000 connections went from 0.49 to 0.15 µs each, and encoding from 0.21 to 0.08. Taking went from 2.9 to 2.5, in a run whose roofline was twice as slow. [standby-connections.md](standby-connections.md) has the effect on a freeze.
To index the tables' rules took about 60 ms from each mover's start, by its profile.

## A move by CRIU, compared

A Python program under `perch run`, as root, with two threads, timers, locks, pipes, epoll, TCP, UDP and Unix sockets, was read before and after one move. This is every difference. Their effects were reasoned, and not tried.

| Difference after the move | Verdict |
|---|---|
| Every file's `f_cred`, and a socket pair's `sk_peer_cred`, has CRIU's capabilities and not the task's | **Changed in silence.** Calls that check the opener's rights would pass. |
| A mapping's file no longer holds the `flock` of the descriptor that it was mapped from | **Lost in silence.** Closing the descriptor then frees a lock that the mapping had kept. [Since carried](standby-kinds.md). |
| Listeners and bound UDP sockets have a `sock_reuseport`, though they never had `SO_REUSEPORT` | **It was a wrong answer, and is fixed.** See below. |
| Anonymous areas have `VM_NORESERVE` | **Changed in silence.** They are no longer charged against overcommit. |
| Keep-alive times, IPv4's TTL and each thread's slice are set to the source's defaults, where they were unset | Changed, mildly: they no longer follow the host. |
| Each thread keeps a hardware breakpoint's `perf_event` | **Fixed.** CRIU now runs with `CRIU_FAULT=130`, and sets none. An aborted dump left one too. CRIU 4.3 has dropped breakpoints as slower, and ignores that number; `freeze.md` found no clear cost either way. A task that 0.6 has moved needs one more move by CRIU. |
| The time namespace is no longer the parent's | Meant. A standby's will differ too, so the parent's should be left out. |
| Descriptors 0 to 2 have `O_LARGEFILE`, and 1 and 2 are shared differently | They are the new supervisor's. The engine must make them alike, or pass over them. |
| Descriptor 0's `f_cred` has a thread keyring, before the move | A declaration is lacking, and **it stops every task under `perch run`.** An opener needs a narrower table than a thread. |
| An accepted socket loses the backlog, multicast settings and IPv4 placeholder that it got at birth; `sas_ss_flags` gains `SS_DISABLE` | Declarations are lacking. |
| An eventfd's `EFD_CLOEXEC`; `SIGNAL_STOP_CONTINUED` | Declarations were lacking, and were added. |

A second program had some fifty unusual settings. It was rightly refused for `SO_ZEROCOPY` and `SO_TIMESTAMPING`. Without those it showed these differences too:

| Difference after the move | Verdict |
|---|---|
| A file has lost `POSIX_FADV_RANDOM` | **Lost in silence.** It changes only speed. [Since carried](standby-kinds.md). |
| A connection has lost a `TCP_MAXSEG` that was set after its handshake | **It was a wrong answer, and is fixed.** See below. |
| The credentials of a file's opener and owner lose their `securebits`, or a session keyring, or gain capabilities | As for `f_cred`, above. |
| `mm.context.flags` gains 4, probably `MM_CONTEXT_LOCK_LAM` | A declaration is lacking. |

Neither program is a test yet.

### Two of those, tried

Both could be seen by a program. They are the rows `own_ports` and `late_segment_size` of `TestSettingsAreCarried`, which failed before the fixes.

**A second server could listen on a moved server's port.** The group was only the sign. CRIU binds with `SO_REUSEADDR` and `SO_REUSEPORT`, and clears them afterwards.
The port's `inet_bind_bucket` keeps `fastreuseport` and `fastreuse`, and while those are set `inet_csk_get_port` admits a newcomer with the option without looking at the other sockets.
The comparison does not see the bucket, which belongs to the network namespace. `criu/ports.go` now has a socket in repair mode bind and listen on each port for a moment, which clears both.
They are only caches, so ports that really are shared stay so. UDP has no such cache, and its row passed before. The group itself stays.
Lookups and binds test the socket's own `sk_reuseport` first, so by reading Linux 6.12 all that remains is that `SO_ATTACH_REUSEPORT_CBPF` succeeds on such a socket, where it gave `EINVAL`, and then does nothing.

**`TCP_MAXSEG`** changes nothing on the wire after the handshake, but `getsockopt` shows it again once the connection has ended. It is now read by BPF, and set again, unless the cluster still has hosts of 0.6.
`tcprepair` had the opposite fault: it left its own `TCP_MAXSEG` on every connection. The first test was **a wrong guess,** that the size applies to the socket's next connection. `tcp_disconnect` clears it.

## Other kernels

To check a kernel's types, unpack its `vmlinux`, run `objcopy -O binary --only-section=.BTF vmlinux 6.12.btf`, and then
`PERCH_TEST_BTF=$PWD/6.12.btf go test -v -run TablesResolve ./internal/linux/kernelstate`. That lists all that would be compared, and each declaration that no kernel needed.

The tables resolve against Debian's 6.12.117. In a guest of it under emulation, two processes started alike were equal, and every row of changes showed but `POSIX_FADV_RANDOM`, whose file was on a tmpfs, which ignores advice. The servers were not run there.

**Each new kernel has refused every process, until its members were declared.** That is safe, and it sends a whole fleet to CRIU, so list a kernel's members before using it.

| Kernel | It needed | Then run |
|---|---|---|
| Debian's 6.12.124 | Nothing | In a guest: the engine's tests of connections, watches and churn, and some of its kinds |
| Debian's 6.16 and 6.17 | The members of `sched_ext` and `mm_cid`; from 6.17, the table of futexes | Only their lists were read |
| Debian's 6.18.15, 7.2.12 and 7.3.11 | Those; in 7.2 and 7.3, a few of the scheduler's, and a cache of pipes | In guests: both tables of kinds, options and churn |
| A hosted 6.18.44 | `fs_struct.seq_upper`. No source was found for it. It is taken for a part of that structure's lock, by its name and since it was 1 after one `chdir`. | Drains |
| A processor without protection keys | A refused `pkey_alloc` leaves a bit, and Node makes that call | In a guest: the test of it |

Linux 6.19 to 7.1 were not tried.

**Between series,** flags are compared by their meaning, and jiffies as times. See [hosts-differ.md](hosts-differ.md).

**Linux 6.8** was not tried, since no suite of Debian has it. It needs `file_lock`'s members under their names from before `file_lock_core` (6.9), and `f_owner` embedded in the file, with `f_version` declared.
`signal_struct.posix_timers` is a `list_head` there, which the walk already takes. Then run the tests, and declare whatever else they show.

## Not done

- **Speed.** See the figures above. Left to try: copy only the spans of a socket that are compared; and between kernels, compare runs of members as words.
- **Namespaces' contents** are not compared: mounts, the host name, routes, System V objects. Only who shares which namespace is, and for a container not even with its parent. Today's checks must stay.
- **Sharing with other processes** is not seen, since counts of references are left out. Trees need identities across snapshots. A process with children is refused.
- `Carried()` lists what the engine must check itself: registers, pages, guard markers, queued data, TCP's windows and timestamps, epoll's ready list and all deadlines.
- `TCP_WINDOW_CLAMP`, `TCP_QUICKACK` and `SO_INCOMING_CPU` share their members with the kernel's own tuning, and are not compared, though the engine carries them. Nor are `F_NOTIFY` and `F_SET_RW_HINT`, which live in the inode.
- Memfds, shared anonymous memory, deleted files, inotify, netlink, pidfds, terminals, leases, files on FUSE, a Landlock domain and a label under an SELinux policy are refused, not compared.
- No independent reader has yet tried to break the reasons in the tables.
