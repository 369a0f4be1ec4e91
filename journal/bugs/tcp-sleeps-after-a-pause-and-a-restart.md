# TCP sleeps if its agent restarts just after a pause

**Found by** a round of the record checker on a busy machine. A client's agent was paused for 2 s, and killed 0.2 s later. Two connections then read nothing until 2.3 and 3.6 s after its return, while others flowed.

**How it shows.** `tcp-sleeps-after-a-pause-and-a-restart`. After a pause of 4 s the longest wait was 2.3 to 2.8 s, and after one of 6 s it was 4.9 to 19 s. Without the pause it is under 0.1 s.
Senders that go on writing through the restart did not stall, nor did those with one request at a time. No byte is lost. One of the two in the record did go on writing, so it may have had another cause.

**Cause,** from reading the code. The sockets [measure the pause as a round trip](tcp-sleeps-after-a-paused-agent.md), and the agent covers for that by keeping what they send. Its copies die with it.
The next agent can only take back a socket's doublings, and these have not timed out yet.

**Rejected on paper.** Of the ways to make a socket resend early, a "no route" error needs a doubling to take back, "packet too big" lowers its segment size, and a forged selective acknowledgement claims data that the peer lacks.
Copies outside the process would lack what is sent while no agent runs.

**Fix.** The pause is hidden from the sockets. After a second without a turn, the agent reads all that the device holds before it sends any. It withholds the data of each socket that has timed out meanwhile, and rouses it
as after a restart. The longest wait was then under 0.6 s in three runs of three.

**Test.** `TestASocketMeasuresNoRoundTripAcrossItsAgentsStall`.

**Cost.** The first packets after an idle second are copied once more. Those sockets resend their window, and start slowly.

**What is left,** by argument. A socket still measures the pause of its *peer's* agent, so it can sleep if its own restarts within 15 s of that.
