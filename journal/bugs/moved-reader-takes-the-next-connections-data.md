# A moved reader took the next connection's data

**Found by** an independent test of [the fix for timed waits](move-ends-a-timed-wait.md), commit 9b687222. No release had it.

**How it showed.** Threads slept in `recv` under `SO_RCVTIMEO`, and the task moved. Another thread later shut each connection down, closed it, and accepted the next, which got its number. Of 20 sleepers, 18 or 19 read the new client's request. Linux gives them 0.

**Cause.** A blocked `recv` holds its file. The waiter slept in `ppoll` instead, and then had the program's call made again, which looked the number up afresh. A `write` would have sent old data to the new client.

**Fix.** The waiter was taken out. Such a call gets `EINTR` at the stop again.

**Test.** The script `moved-reader-takes-the-next-connections-data`.
