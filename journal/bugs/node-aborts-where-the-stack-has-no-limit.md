# A Node's move aborts where the agent's stack has no limit

**Found by** an independent test of [the carrying of libuv's io_uring](current-node-never-moves-live.md). Before that, every current Node was refused.

**How it showed.** With agents under `ulimit -s unlimited`, one of the first six moves aborted in each of three runs, with "restore an io_uring: system call 9: cannot allocate memory". The task ran on. That limit on the program alone did no harm.

**Cause,** inferred. `mapRings` leaves Linux only the ring's old address to choose. The copy has CRIU's random `mmap_base`, which under that limit lies below where Linux's second search begins, so an address between the two is never offered.

**Still open.** No fix was attempted. To start CRIU under a finite limit on its stack may be one.

**Test.** The script of this name, which needs `NODE`.
