# A current Node never moved live

**Found by** an independent test of live moves. 0.5 has it too.

**How it showed.** An idle server under Node 22.22, 24.16 or 25.2, with libuv 1.52, was refused for its io_uring, even with `UV_USE_IO_URING=0`.

**Cause.** That libuv keeps a ring for each loop, to batch its changes to the epoll set, and CRIU cannot dump one.

**Fix.** Those requests end within their call, so a stopped process's ring is its memory and two counters. CRIU is shown neither its descriptor nor its areas.
The copy makes a new ring, the target submits empty requests until the counters agree, and the old memory is copied in. Any other use of a ring is still refused, and so is a target of 0.5.
A child has its parent's ring until its `exec`, so the freeze stops the task again if it has caught one.

**What failed.**

- Linux refuses `MAP_FIXED` for a ring.
- To fill the room above its address was not enough, presumably since the copy's search begins at CRIU's random base, which may be lower. Now all other room is reserved for a moment.
- The first check crashed the supervisor, on a child that had just ended. The busy script below found that.

**Tests.** `idle_ring`, `busy_ring` and `ring_with_eventfd` in tests/memory. With Node 26.10: the script of this name, `holds-current-node-serves-through-moves`, and ten moves under Podman.

**Cost.** A process that has a ring and a limit on its address space is refused. Each process's `maps` is read once more in the freeze.

**Still open:** `node-that-has-served-millions-never-moves-live`, shown by `TestARingMovesHoweverManyRequestsItHasServed`. On a busy machine 2^23 requests took 1.1 s to count, so over 2^22 are refused.
A target could count during the rounds instead. To reset the counters would be wrong for a thread that has one in a register.
