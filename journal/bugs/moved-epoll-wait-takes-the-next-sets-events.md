# A repeated epoll_wait takes the next set's events

**Found by** an independent test of blocked calls. Release 0.7 does not have it for a wait with a timeout. By reading, it has for one without.

**How it shows.** One thread closes an epoll set, and leaves its waiter to time out. A new set gets the number. After a move, the old waiter takes the new set's edge-triggered event.

**Cause.** A blocked call holds its file, but a repeated one looks its number up again. The [fix for timed waits](move-ends-a-timed-wait.md) repeats the call, which used to end with `EINTR`.

**It is open.** That fix stays, since without it every move ends every timed `epoll_wait`. The stop drops the last reference to the old set, so the wait cannot go on there.
It could end with `EINTR` if its file were noted before the stop and compared afterwards. That has not been tried.

**Test.** The script of this name, which is expected to fail.
