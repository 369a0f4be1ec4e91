# Surviving CRIU's death in a dump

## The problem

CRIU runs its own code in a task's threads. If it was killed meanwhile, the task died with its memory: `killed-dump-kills-the-task` failed five times in five. Its source shows these windows.

| CRIU is | What its death left |
|---|---|
| Making a call in the first thread | Foreign bytes in the program's code, foreign registers, blocked signals, and a `SIGTRAP` to come |
| Serving requests there | A mapping, up to four descriptors, and closed areas made readable. That code sees its socket close, and returns to the program by itself. |
| Leaving that code | In 4.2, a hardware breakpoint |
| Visiting another thread | Foreign registers, vector ones too, and a `SIGTRAP` to come |
| Reading sockets | TCP in repair mode, and a peek offset |

## Options

| Option | Verdict |
|---|---|
| Make CRIU unkillable | Impossible. `oom_score_adj` stops only the OOM killer, and the first process of a PID namespace can be killed from outside it. |
| Make CRIU's ptrace calls for it | Not built. It adds two switches to each call, and the supervisor's death would then do the same harm. |
| Trace CRIU, and freeze the cgroup as it exits | Not built. It fails if both die together, a program has no cgroup, and a frozen thread still takes its `SIGTRAP` at the thaw. |
| **Stop the task by job control, and undo the dump from notes** | **Chosen.** A tracer can run a stopped process's threads, and the kernel itself stops them again when it dies. So nobody has to be alive at that instant. |

`brake.go` stops the tree, parents first, and notes registers, masks, code, protections, free descriptors and socket options. A container's notes are also in a file, for the next supervisor.
Every abort mends from them, so that path is not a rare one. The freezer used to hold a container until CRIU had seized it. It now holds it only after the dump, and the search for a moment without a `vfork` is gone.

The stop alone was not enough. A test kills CRIU before each of the 360 calls by which it acts on a small tree, and compares all that can be seen afterwards.

| What still killed or changed the task | Cure |
|---|---|
| A trap that CRIU had not collected is delivered before the stop. | Each process gets a handler for `SIGTRAP`, which runs only after a `SIGCONT` from outside. The images get the old action. |
| At call 147 a sleep ended early. We blamed the test's seccomp filter, wrongly. A dying process closes its files before it stops tracing, and in between CRIU's code had returned to the program. | A `SIGTTIN` is left waiting for the first thread. The return unblocks it, and a traced thread stops at any signal. `SIGCONT` discards it. |

For the second we also considered parking the thread at a trap, which an outsider's `SIGCONT` would have made fatal, and a process that shares CRIU's descriptors, which could die with it.

All 360 kills pass with CRIU 4.2.1, and all 388 did with 4.3.1 in the first version. Without the handler, or without the waiting signal, the test fails. By default it tries one call in nine; `-kill-stride 1` tries all.

The first version had two faults of its own, which a reading of it found before any release.

| Fault | Cure |
|---|---|
| Each parent heard that its child had stopped, and one that follows suit, as `script` does, stayed stopped. | [The news is taken back](bugs/move-tells-a-parent-of-its-childs-stop.md). |
| It asked for the registers in XSAVE's form, so every dump aborted on a processor without that. | It asks for FXSAVE's there. `TestABrakeNeedsNoXSAVE` takes that path on a processor that has both. |

## What it costs

These are the first version's. Median stalls in ms under containerd, on three cores of a busy machine, with the two commits in turn.

| Task | Before | After |
|---|---|---|
| redis | 95, 104 | 96, 75 |
| A JVM of 200 threads | 377, 289, 319 | 429, 383, 361 |
| The same, with CRIU 4.3.1 | | 306 |

For redis the time line shows 1.5 ms. For the JVM it shows 27 ms to stop and note the threads, and 25 more in CRIU, which wakes a stopped thread twice as it seizes it. That is 0.25 ms a thread, so the target of 150 is further off than before.
Reading the registers by BPF would save up to 20 ms, but kernels keep the vector registers in three different places. It was not built. CRIU 4.3.1 gains most of its 55 ms in the restore, where it stops threads side by side.

## What is left

- A program's supervisor is process 1 of its namespace, so killing that ends the program, in a dump or out of one.
- A `SIGCONT` from outside lifts the brake. If CRIU is killed as well, the task [may still be disturbed, or die](bugs/sigcont-and-a-killed-dump.md). That entry stands for the next two as well.
- By reading, a seccomp filter that kills for one of CRIU's calls can do so if CRIU dies between that call's entry and the filter. The runtimes' filters return errors instead.
- A process that handles all of `SIGTSTP`, `SIGTTIN` and `SIGTTOU` gets no waiting signal. Its first thread may run for an instant with its sockets in repair mode.
- Only 64-bit programs on x86-64 are mended.
