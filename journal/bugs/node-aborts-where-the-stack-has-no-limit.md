# A Node's move aborted where the agent's stack had no limit

**Found by** an independent test of [the carrying of libuv's io_uring](current-node-never-moves-live.md). Before that, every current Node was refused.

**How it showed.** With agents under `ulimit -s unlimited`, one of the first six moves aborted in each of three runs, with "restore an io_uring: system call 9: cannot allocate memory". The task ran on. That limit on the program alone did no harm.

**Cause.** `mapRings` leaves Linux only the ring's old address to choose. The copy has CRIU's random `mmap_base`, which under that limit lies below where Linux's second search begins, so an address between the two is never offered.

**Fix.** A shell gives CRIU a soft limit of 8 MiB before it runs, if it had none. Linux chooses the layout at the `exec`, so `prlimit` afterwards is too late, and to change the mover's own limit would reach the programs that it starts.
A restored process gets its own limit back. Its new mappings lie near its stack, as after a move to any other agent.

**Tests.** The script of this name, which needs `NODE`. `TestARingMovesToAnAgentWhoseStackHasNoLimit` turns off the program's randomness, so its ring lies above every base that CRIU could get, and it fails each time without the fix.
