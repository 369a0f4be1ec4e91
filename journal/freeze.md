# The fixed part of a pause

Once memory is copied ahead, a task's stall is what any dump and restore costs. A redis of 10 MB stalled for 300 ms as a container, and for 5 s with 10,000 connections.

`BenchmarkStall` in `tests/containers` gives a client's longest wait in each move. With `PERCH_STAMPS=FILE` it adds a time line, and `PERCH_STAMPS_LOGS=1` keeps CRIU's logs beside that.
Figures here are medians in ms. Unless marked, both hosts and the client shared three cores of a busy virtual machine, where runs differed by a fifth.

On 32 idle cores, with the two commits in turn, in one run of 3 to 11 moves for each row:

| Task | 001af0c | 74b8404 | Target | What binds it |
|---|---|---|---|---|
| redis, `perch run` | 65 | 44 | 50 | CRIU's dump, and then its restore |
| redis, containerd | 259 | 72 | 75 | The same, with namespaces and mounts |
| redis, Podman | 298 | 82 | 75 | The same |
| 1,000 connections, containerd | 607 | 117 | 75 | The 72, which leave 3 µs for a connection |
| 10,000 | Ran out of time | 380 | 300 | System calls: 1.3 s of CPU on eight cores, 90 ms in series and the 72 make about 320. |
| A JVM of 200 threads, containerd | 817 | 363 | 150 | CRIU's visits to threads, 160 ms or more |

The rows with connections are not finished. One design was built, and it was not tried on more than eight cores or with the opening overlapped.

## Where it went

| Part | containerd | Podman | `perch run` |
|---|---|---|---|
| The agent's call | 1 | 1 | 1 |
| `runc pause` and `runc ps` | 20 | 22 | |
| Checks | 3 | 4 | 1 |
| `runc checkpoint` and CRIU start | 25 | 23 | |
| The dump, but for tar | 29 | 35 | 34 |
| tar and gzip, for five tmpfs | 33 | 39 | |
| runc exits | 8 | 10 | |
| Checks, and the last images | 7 | 12 | 9 |
| `runc restore` and CRIU start | 26 | 40 | |
| The restore, but for tar | 52 | 49 | 18 |
| tar and gzip | 39 | 42 | |
| runc exits | 13 | 10 | |
| The commit and the resume | 3 | 4 | 2 |
| The first answer | 6 | 2 | 1 |
| **One move** | **265** | **293** | **66** |

We expected the commit and the syncs to matter. They took 1%. Three fifths went to starting and ending programs.

## Containers

**runc.** Three ways to take it out of the freeze:

| Option | Result |
|---|---|
| Call CRIU ourselves, and write runc's state | Not built. We would have to follow its private format, its cgroup drivers and its hooks. |
| Start runc early, and hold CRIU at a named pipe | Not built. Nobody could change the request or hear the notices, which copying memory ahead needs. |
| Give runc a shim for `criu`, take its socket, and speak to both | Kept. With our own write to the freezer, it removes the five rows that name runc: 92 ms. |

The restoring runc cannot start with the move, since it resolves links and makes mount points in files that have yet to arrive. So it starts after their first copy, and the freeze checks that every path still leads where it did.
It is told of success as soon as the mounts are made, and ends while CRIU goes on. A runc that was left to fail after an abort wrote its complaint in the container's output, so that one is killed.
`runc pause` had also refused a container that its owner had paused. We now check that ourselves.

**tmpfs.** The supervisors carry the small ones as external mounts, in 2 ms against 72. A faster `tar` would still have cost a fork of CRIU each. Together these two took 300 ms to 95.

| Smaller change | Gain |
|---|---|
| Keep the sysctls open from before the freeze | 17 ms of CPU |
| One BPF pass for threads' ids, stops and death signals, and one listing of the tree | 4; 50 for a JVM |
| Build the protobuf tables ahead, and mount and check while CRIU starts | 2 |
| Leave CRIU's exit until after the resume | 2 |
| List only connected sockets. Asking for every state walks the machine's table of ports. | 4 |
| Lift the CPU quota during the restore | 115 to 72, at a fifth of a core |
| Inherit cgroups, and hold a dummy perf event | Not measured alone. Each spares a wait for RCU that only a quiet machine has. |

Namespaces that Perch makes already had their own TCP tables. Podman's would need a sysctl for the whole machine, which also shrinks every container's SYN backlog, so we leave that.

## Connections

CRIU handles each socket alone, and searches the whole epoll set for each member, on both sides.

| Option | Result |
|---|---|
| Take the sockets out of the source, and put them back after an abort | Not built. A supervisor that died would lose them. |
| Pass them to the restore by `--inherit-fd` | Not built. CRIU searches a list for each, and the sets stay slow. |
| Make them in the target's supervisor, ahead | Not built. Their buffers would escape the container's memory limit, and they would have our security label. |
| Cover `/proc/PID/fd` for the dump, and have the restored process open them | Kept. 1,000 went from 800 ms to 176, and 10,000 from 5,300 to 770. |

The first try broke the dump, since CRIU looks for its own memfd in the covered list. It now waits at a lease while we add that link.
The process makes its calls in a loop of 60 bytes, since two ptrace stops for each would take a second. The same loop places inherited memory, which took a JVM from 69 ms to 21.

A connection costs 130 µs of CPU, a quarter of it to read 80 options. That is spread over up to eight cores. Reading an epoll set and opening the sockets are serial, at 3 and 6 µs each.
IPv4 connections go the same way. Loopback ones and those that several processes share stay with CRIU, as do those of a process with a shared or nested set. So a redis in mid-snapshot is as slow as before.

We killed a supervisor at random in 62 moves of 1,500 connections, and no count was wrong. That found a record left behind by an early abort, since fixed.
The CRIU tests and TCP scripts also passed with every connection on this path.

## Threads

CRIU visits a thread about ten times, one thread after another, and each visit wakes another processor. That is 0.8 ms a thread here.

| Option | A JVM of 200 threads |
|---|---|
| As it is | 426 |
| CRIU, our tracer and the task on one processor ("Try keeping CRIU and its task on one processor") | 417, and a small redis went from 91 to 110 |
| That, without hardware breakpoints (`CRIU_FAULT=130`) | 400. Alone it gave 559 against 528. |
| Idle-priority spinners, so that no processor sleeps | 795 against 528 |

None was kept. What is left is to carry threads outside CRIU, or to change it. We judged the first too dangerous: it would repeat CRIU's handling of registers, credentials, seccomp and rseq.
