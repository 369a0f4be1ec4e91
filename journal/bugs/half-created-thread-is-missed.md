# A thread that was being created kept its long time slice

**Found by** the project's own tests: `TestPromptShortensEverySliceAndKeepsTheNiceValue` failed once in 20,000 runs on a crowded machine.

**Cause.** A new thread copies its parent's attributes early in `clone`, and is listed in `/proc` only at the end. If the parent loses its core in between, `sched.Change` can edit it, list the threads again, and find none that is new.

**Fix.** Between listings it stops the world, by reading the memory statistics. Go creates a thread in order to run a processor, and that stop waits for every processor, so every half-created thread has started by its end.

**Test.** `TestChangeReachesThreadsThatAreBeingCreated` creates threads during the change. With six copies on two cores, 16 runs of 42 failed without the fix, and none of 24 with it. On idle cores it passed without the fix too.

**Cost.** Two or three stops of the world as a host starts.

**Not chosen.** `syscall.AllThreadsSyscall` has no such race, but is refused in a program that uses cgo, as builds with the race detector do.
