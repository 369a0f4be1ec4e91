# An outside client took an outage for its round trip

**Found by** the audit under CRIU, in one run of CI.

**How it showed.** Five connections from outside were opened while no router ran. Their first messages took 16 to 22 s, though the routers were back after 3.7 s.
The later that one was opened, the sooner it arrived. The line through those times had a slope of 5.2, and met the present at the moment when a gateway was killed.

**Cause.** The SYN-ACK echoed the first SYN's clock, so the client measured the outage as its round trip. The gateway's death then lost its first message, and it slept for a probe at two round trips and a timeout at three.
[Tasks had this bug](../audit.md#a-handshake-that-measured-an-outage), and were cured by their own agent, which an outside client lacks.

**Fix.** A gateway notes repeated SYNs, and gives their answers an echo of 0. The client then measures nothing, and probes a loss after 1 s.

| Not built | Why |
|---|---|
| Move the echo up, as for tasks | An outsider's clock may run at any rate, and an echo from its future draws a reset. |
| Echo the latest SYN | That leaves up to the gap between two SYNs, which is 1 s and then doubles. |

**Tests.** `outsider-measures-an-outage-as-its-round-trip` waited 7.1 s before, and 1.0 s after. `TestOnlyTheAnswerToARepeatedSYNLosesItsEcho` covers the table. Only Linux clients were tried.

**Cost.** 512 KiB in each gateway, and a look at each TCP header.

**What is left.** An answer that leaves by a gateway which has not seen the repeat keeps its echo. That, and a handshake of under 1 s, are [the slow handshake](slow-handshake-then-restart-waits-5-s.md).
