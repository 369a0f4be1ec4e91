# A move abandoned a robust mutex

**How it showed.** A task held a robust mutex in a file that both hosts share. After a move the lock's word was `FUTEX_OWNER_DIED`, the unlock failed, and anyone could take the mutex.
That happened under both engines, after an abort and after a move that succeeded.

**Cause.** Linux walks the robust list of each thread that ends, and marks every mutex whose word has that thread's id. A move always ends one of two copies with the same lists and ids.
A thread that only waits for the mutex counts too, since its twin may have taken the mutex by then.

| Option | Verdict |
|---|---|
| Empty the lists of the copy that ends | It needs a step wherever a copy is ended, and a copy that dies with its mover takes none. |
| Refuse while such a mutex is held | Only the target knows which files are shared. The source would have to refuse for every bound directory, and so for a busy LMDB on a local disk. |
| Empty the lists in both copies, and fill them again in the one that runs | The program writes those words too. If it ran in between, as after its mover's death, the old words would corrupt its list. |
| **Make the list's `futex_offset` odd in both copies** | Chosen. Linux gives up on a futex that is not aligned. glibc and musl set that word once and never read it, so it can be put right at any time. |

**Fix.** `criu/robust.go`. Before the last round, the source hides each list that is not empty, in a process that has a shared mapping of a named file. The target's copy gets the odd word with its memory.
Resume reveals the lists of whichever copy runs, from a note that outlasts the mover. A standby maps shared files only after it has its last anonymous pages, so it never has them beside an older list. Hiding its earlier lists too was [a mistake](standby-flips-a-bit-in-a-former-stack.md).

**What it costs.** Each freeze reads 24 bytes of every thread. If a process is killed for good during its freeze, its mutexes are not marked, as after a loss of power (`killed-holder-keeps-a-robust-mutex`).
Left to try: the source could note each held mutex's file and offset as it hides the list, and mark them itself once the move has aborted and that process has died.
While the cluster version is 0.6 nothing is hidden, since such a target would never reveal it.

**Tests.** `robust_mutex` in `TestStateIsCarried` and in `TestEachEngineCarriesWhatOrdinaryProgramsHave`. The second kills a finished copy, and also checks that a thread's real end still marks the mutex.
All of that ran under one kernel. What a file server makes of it was not tried.
