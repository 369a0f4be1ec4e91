# A `SIGCONT` and a killed CRIU killed the task

**Found by** reading [the brake](../killed-dump.md).

**Cause.** `SIGCONT` ends the stop that holds the threads when their tracer dies. A thread in CRIU's code then ran to its trap, and into a handler whose address was mapped nowhere. Nothing but that handler was mended afterwards.

**Fix.** The handler is a jump to itself, in two bytes at the end of the vDSO. The abort stops the process again, restores the threads that are still in CRIU's code or that handler, and removes what is CRIU's beyond doubt.
With both faults before each of a dump's 365 calls, a program that repeats an interrupted sleep was exactly as before in 362. In the other three it died.
That run had the first version, which went by CRIU's signal mask alone. A thread can have that and run its own code, and would have been rewound (`TestAThreadThatHasRunWithCRIUsMaskIsNotRewound`).

**What is left** is `killed-dump-can-still-disturb-a-task`. Those three calls come once for each thread but the first, after CRIU has collected its trap and before it has put its registers back. The thread runs on past the trap, and faults with `SIGSEGV` blocked, which no handler can catch.
We first blamed the program's seccomp filter, until the test died once without that. The test now sends no `SIGCONT` while CRIU has such a thread.
At other moments CRIU's code returns the first thread to the program by itself, with `EINTR` for a timed sleep, and until the abort the threads run with sockets in repair mode. Only a freezer withstands `SIGCONT`, and CRIU cannot work under one.

## A killed dump left a process

**Found by** a `criu swrk` that outlived a test. CRIU forks a child that sleeps for 1,000 s, to probe `ptrace`, and that has all its descriptors: for a container, the lock that an abort waits for.
CRIU now has its own process group, which is killed when a dump dies. That needs Linux 6.9.

## The OOM killer

`oom-kill-of-a-dump-kills-the-task` had no script. It now has the kernel kill five dumps for want of memory, and every program runs on.

**Tests.** `TestATreeOutlivesASIGCONTAndAKilledCRIU`, `TestAKilledCRIULeavesNoProcess`, and `TestASIGCONTAndAKilledCRIUEndNoSleep`, which is expected to fail.
`killed-dump-kills-the-task` took any failed move for a kill, and now asks its killer.

**Cost.** One more write to each process in the freeze.
