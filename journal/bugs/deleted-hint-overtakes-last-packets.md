# A deleted task's last datagrams are dropped if the receiver answers them

**Found by** an independent test of the 2 s wait on the news of a deletion. The release lost next to none in that script.

**How it shows.** A container sends 600 datagrams, exits and is deleted, while the receiver's agent is paused for 0.3 s. The receiver answers each. In 7 runs of 9, up to 80% were dropped as fenced.
With no answers and a pause of 3 s, 1 run of 11 lost 295, which is not explained.

**Cause,** by reading. Only a bulletin waits. The answers draw a `deleted` hint, which is learnt at once, while the rest of the datagrams are still in the agent's sockets.

**Fix.** Delaying the hint would keep senders on a dead route for 2 s. So the host learns it at once, notes when it first read of the deletion, and takes the task's last epoch for 2 s more.
Only a packet that would be dropped looks at that note. A task that was known to be lost gets no such time. The script then got all 600 in 6 runs of 6, two with a pause of 3 s.

**Test.** The script `deleted-hint-overtakes-last-packets`.
