# A killed dump killed the task, and a frozen container's memory could still change

**Found by** the independent tests of 0.5: the first before the release, and the second after it, by a test of memory.

**How it showed.**
- A task died with its memory if CRIU was killed in mid-dump, by an operator or the OOM killer (`killed-dump-kills-the-task`, `killed-dump-kills-a-container`).
- In 5 of 12 moves of a container, `sigwaitinfo` returned a signal whose siginfo was unwritten (`precopy-misses-a-write-in-a-frozen-container`).

**Cause.** Only CRIU held the task while its code ran there, and only CRIU knew what to put back. For the second, the last round began once the cgroup was frozen.
Version 1's freezer holds a call where it sleeps, and CRIU thaws the cgroup to seize its threads, so the call finished after the scan.

**Fix.** Job control stops the tree before the last round and the dump, so every call has returned by then. An abort undoes the dump from notes. [killed-dump.md](../killed-dump.md) has the options, the failed attempts, the cost and what is left.

**Tests.** `TestATreeIsAsItWasWheneverCRIUIsKilled`, `TestABrakeThatAnotherHasLiftedRewindsNothing` and the three scripts.
