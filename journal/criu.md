# Moving real programs

## The problem

Perch moved addresses, and left the processes to the user. Scripts around CRIU took 240 ms for an 11 MB redis. A killed
agent killed CRIU in mid-dump, which left sockets in repair mode and reset 5 connections of 5. `perch run` worked against
it: its program led no session, died with its parent, and stayed listed after it had died.

Earlier trials had found where the time goes, for a bare move of that redis:

| Recipe | Stop to first reply, ms |
|---|---|
| CRIU outside, with the network namespace external | 215 to 240 |
| With its probes of the kernel cached | 94 to 107 |
| CRIU inside the task's network namespace | 57 to 70 |
| That, and started ahead | 43 to 51 |
| With a page server | 262 to 266 |
| With lazy pages, which also need the source to outlive the commit | 70 to 77 |

## Where CRIU runs

Process ids must be free at the target, so a task needs a PID namespace, and that needs a process 1.

| Option | What was wrong with it |
|---|---|
| The program is process 1 | It ignores SIGTERM and collects no orphans. With the machine's `/proc`, CRIU makes a mount point in the task's working directory, and 13 of 50 parallel dumps failed on that. |
| A process 1 of ours, in the checkpoint | Both hosts would need the same `perch` binary, so no upgrade could roll. |
| A mount namespace in the checkpoint | Every mount of the machine would have to be dumped or named as external. |
| **CRIU runs inside the task's namespaces, under a process 1 that stays behind** | Chosen. |

The checkpoint is then a plain tree of processes. Ids under 300 are left to the supervisor and CRIU, and the kernel
never wraps into them. The supervisor also solved what we had meant to solve separately: it outlives the agent, so a
dump always ends; it holds the pipes of the output; it sees a restored program die; and it kills a program that has
dropped root, which loses its parent-death signal.

A process that detaches itself would be left behind, so such a move is refused.

## Stopping

SIGSTOP is sent while CRIU still holds the processes, so there is no race with a fork. The images are copied while it
lets go. Holding CRIU at that point until the move is decided would save the signal, but would leave sockets in repair
mode for the whole freeze.

Containers cannot be stopped that way. runc has CRIU freeze their cgroup, and attaching to a stopped process in a frozen
cgroup hung for good. They are paused instead. We then guessed that a paused container would be restored paused. It
is not, so the target restores it stopped.

## Under faults

`PERCH_MEASURE=100 go test ./tests/namespaces -run ServersUnderLoad` moved a redis under redis-benchmark and a web server in
mid-download 100 times each, among hosts with their own directories on one kernel. Four attempts in five met a cancellation or a
killed agent, and 257 aborted. All 390,000 increments were counted once, and the hash was right.

The same ran at `8f610f5` among three virtual machines at MTU 1,500, with the clients on a fourth, while simulations kept every core busy. Each agent
was killed every 2 to 8 s, and ten times a drained host lost all its processes and its `/run` as soon as it was safe. Redis moved 100 times and the web server
101, and 19 moves aborted. All 125,000 increments were counted, and the 120 MiB had the right hash. An earlier run counted right too, but its
download never began: busybox's `wget -T` crashes.

## What did not help

A dump takes about 30 ms and a restore 13. A drain of 50 servers has a median stall near 55 ms, and its worst is usually the
first move, which meets the other 49 being prepared. Starting one supervisor at a time at each target gave a p99 of 224,
187 and 128 ms, against 147, 274 and 137, on a shared machine. We could not tell that from noise, and left it out.

Running the supervisor and CRIU at nice -20 for the length of a move gained little, and was left out. On 24 cores the p99 was 99, 103 and 108 ms, against 116, 100 and 109.
Beside 50 busy loops it was 309 and 334 against 350 and 282, and the drain took 8.0 s against 5.7. The agents and clients of that test have ordinary priority, and part of a dump
runs in the task's own threads.

A Podman container's root is an overlay that exists only on its machine. Podman's own export took 0.9 s a move, and would need its own
handling of aborts and crashes. So the container is restored under runc like any other, on an overlay of the same image layers and a copy of its upper one. That adds
about 30 ms to a move of 440 ms, on a shared machine where CRIU could not cache its probes. The price is that Podman no longer knows the container, or that its image is in use.
