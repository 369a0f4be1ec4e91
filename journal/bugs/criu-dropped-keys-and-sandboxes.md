# A CRIU move drops a program's keys and lifts its Landlock sandbox

**Found by** an independent test of the clients and connectors. Both are open: a cure was built, and undone.

**How it showed.** The move committed, and the program had lost its key (`criu-move-drops-kernel-keys`), or could create files that it had forbidden itself (`criu-move-lifts-a-landlock-sandbox`).

**Cause.** Both belong to a thread's credentials. CRIU saves neither, and `/proc` shows neither.

**The cure that was tried** (f523e47). The supervisor stops each thread with `ptrace` and has it ask, and aborts the move if it has either. The thread reads the sizes of its own and its process's keyrings.
The other questions have side effects, so it clones a twin for them. The twin lists the session keyring, and takes on rulesets until the kernel's limit of 16 shows whether it had any.
Keys that the supervisor inherited, systemd's `invocation_id` and links to a user's keyring do not count. A program is asked after its dump, and a container just before its pause.

**Its test** was `TestOwnKeysAndSandboxesAreRefusedAndTheProgramRunsOn`, whose four refusals fail without the check. Both scripts held.
A C program with queued signals, restartable sequences, `ppoll`, short-lived threads and `exec` was also checked 381 times while it ran, and its counts stayed exact.

**Its cost.** 2 to 4 ms of freeze for each thread. On four cores of a busy virtual machine, in three alternating rounds of four moves, a Python program with 4 extra threads took 187 to 268 ms before and 200 to 341 ms after. With 200 it took 444 to 665 ms before and 1.2 to 1.5 s after.
A task at its limit on threads or descriptors is refused. So, now and then, is a container in which a process with several threads is in an `exec`.
A key that anyone adds to a shared session keyring counts against every task that was started in it earlier.
If a container's supervisor is killed while it holds a thread, that process is killed too (argued, not run).

**What failed.** A tracee's wake-up on another CPU cost most of the time, so the twin shares the tracer's, which saved about two fifths. Seizing a thread that is ending gives `EPERM`, so that is tried again.

**Not chosen,** by argument. Carrying is impossible for a sandbox, whose rules no call returns, and for keys of the type `logon`. BPF could read the credentials without touching the thread, but only through the kernel's private structures.
Denying Landlock by seccomp would leave unconfined the programs that sandbox themselves where they can.

**Why it was undone.** An independent test of the change found three faults in ordinary programs, which have neither keys nor a sandbox:

- Killing a container's supervisor during the check killed the container, since a thread with borrowed registers cannot be left to run (`killed-supervisor-kills-a-checked-container`).
- A container at its CPU quota never moved. Each thread takes some 60 stops, and each stop waits for the quota (`criu-never-moves-a-throttled-container`).
- 2,000 idle threads were frozen for 22 s, against 3.2 s (`criu-freezes-many-threads-for-long`).

A time budget would have bounded the last two, but made the refusal a matter of luck. It also covered neither arm64 nor 32-bit programs. The three scripts hold again without it, the second on up to four cores ([why not on more](criu-freezes-a-spawning-container.md)).
