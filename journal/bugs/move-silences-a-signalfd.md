# The fix for repeated edges silenced a signalfd

**Found by** an independent test of that fix, before any release had it.

**How it showed.** An event loop had a signalfd and an idle edge-triggered socket in one epoll set. A signal that was waiting at the move was never reported, and the loop stopped for good.

**Cause.** The supervisor waits on the restored set, to take away the edges that the program has had. A signalfd is ready only for the process that has the signal, so that wait took it off the ready list.

**Fix.** After any such wait, the program itself is made to add its signalfds again, those of nested sets too. The wait for one-shot watches had the same flaw, and shares the code.

**Test.** The script `move-silences-a-signalfd`. A nested set was not run.

**Cost.** Two calls in the freeze for each signalfd of such a set.
