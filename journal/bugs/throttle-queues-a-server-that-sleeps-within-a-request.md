# A throttle queued the requests of a server that sleeps within them

**Found by** an independent test of the fix that [bounds a throttle's backlog](throttles-backlog-fails-a-pods-liveness-probe.md).

**How it showed.** A server was a third busy, and waited for 0.1 ms in each request. Under a throttle its requests queued for seconds: `throttle-queues-a-server-that-sleeps-within-a-request`.

**Cause.** Any sleep was taken to show that a thread had caught up, and allowed 20 ms more of holding.

**Fix.** A thread makes up for its holds by the time that it sleeps, at two to one, and may owe 20 ms. A short wait so earns almost no holding. The time comes from the scheduler's counts, which the throttle read already.

**Not chosen.** To tell a wait for work from one within a request by its call. Both are often a `read` of a socket, or a futex.

**Cost.** A half-busy server is held for a sixth of the time, where it was a half. That never made it write less, since it did all its work anyway. A writer that naps more often than every 10 ms now counts as a server, and is hardly held.

**What is left.** A thread that is over four fifths busy, and waits for about half of each request, can still fall behind.

**Tests.** The script, and `TestAWaitWithinARequestIsNotTakenForCatchingUp`.
