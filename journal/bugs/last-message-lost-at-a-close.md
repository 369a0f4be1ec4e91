# A reply was lost when its sender closed the socket

**Found by** `whole-rack`, whose third set-up failed. One of about 8,000 calls of the CNI plugin said that no agent ran, though the agent was up and logged nothing.

**Cause.** A read of a `SOCK_SEQPACKET` socket that must not wait looks for a message, and then for the peer's shutdown. If the peer sends and closes between the two, the read reports the end while the message waits.
A reader that spins met this in 95 of 100,000 exchanges on Linux 7.3. Go's poller reads only once before it sleeps, and met it in none of 240,000, so it needs a reader that is interrupted there, as by a hypervisor.
The plugin had discarded its error, so this is the likely cause of that failure, and not a proved one. Agents' sockets and movers' steps both answer and close.

**Fix.** `unixmsg.Receive` reads again after an end. Nothing can arrive after the shutdown, so the second answer is right.
