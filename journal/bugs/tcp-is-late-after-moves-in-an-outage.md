# TCP can resume late when its tasks move during an outage

**Open.** **Found by** [a run of every script](../all-scripts-at-0-8.md), in `holds-packets-under-faults`.

**How it shows.** An agent is killed for 2.5 s while tasks move between the agents of one machine. One connection then waits over 2 s after the agent's return. No byte is lost or wrong.
The first run waited 5.2 s. Five more, on cores that were 3 to 13% idle, waited 2.0, 0.5, 2.6, 1.0 and 2.2 s.

**Cause.** Not found. There may be two.

- The script counts from 0.3 s after it starts the agent, and a starved agent can take a second more. In two of the three failures all of one task's connections were late, which fits that.
- In the third, most were back in 0.2 s. The two that took 1.0 and 2.0 s had senders that had moved during the outage. Such a move [hands on one packet](tcp-slept-after-a-move-within-a-machine.md) for each connection, and trusts the socket to send the rest once that is answered.

**Tried.** A smaller script had one client with 20 connections, which moved during or just after its server's outage, and counted from the agent's readiness.
On saturated cores 6 of 10 runs waited 2.2 to 5 s, but their round trips were 0.2 to 0.8 s, so overload may explain those. With less load, one of 16 waited 2.5 s, while the cores were a third idle, and the others under 1 s. Four runs without a move waited under 0.7 s.

**Left to try.** Capture such a run. If the packet that is handed on is shorter than the socket's oldest segment, its answer may free nothing, and the agent then has no more to resend.

**Test.** `holds-packets-under-faults`, which fails only sometimes, and so far only on crowded cores.
