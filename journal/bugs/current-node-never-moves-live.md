# A current Node never moves live

**Found by** an independent test of live moves. 0.5 has it too. **It is open.**

**How it showed.** An idle server under Node 22.22, 24.16 or 25.2, with libuv 1.52, is refused for its io_uring, even with `UV_USE_IO_URING=0`. Node 20 moves, and so does 25 where `io_uring_setup` is forbidden.

**Cause.** That libuv always keeps a ring, and CRIU cannot dump one.

**No fix has been tried.** One would hide an idle ring's descriptor and mappings from CRIU, make it again on the target, and bring the kernel's counters up to the program's.

**Test.** `current-node-never-moves-live`, which is expected to fail.
