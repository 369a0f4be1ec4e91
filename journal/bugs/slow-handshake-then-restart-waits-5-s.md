# After a slow handshake, a message that an agent's restart loses waited for seconds

**Found by** [the audit](../audit.md#a-handshake-that-measured-an-outage).

**How it shows.** A handshake is held up for under 1 s, and the client's agent is then down as the first message is sent (`slow-handshake-then-restart-waits-5-s`).

| Handshake | The agent is down | Wait after its return |
|---|---|---|
| Prompt | briefly | 0.1 s |
| 0.8 s | briefly | 1.7 s |
| 0.9 s | for 2.1 s | 2.6 s |

**Cause.** A socket that has not repeated its SYN times the handshake by its own clock, so no echo can shorten it. The next agent has no copy of the message, and can rouse only a socket that has timed out once.

**Fix.** When a SYN-ACK comes 0.3 to 0.95 s after its SYN, the agent holds it, and [makes the socket repeat the SYN at once](gateways-death-after-a-slow-handshake.md). Neither that SYN nor the reset before it leaves the host.
The socket then gets the SYN-ACK with an echo of 200 ms ago, and goes by that. An outside server may just be far away, so its answer is treated so only if it was held up inside the cluster.

**Tests.** `TestASocketTimesASlowHandshakeAgain` failed before. In 9 runs of the script, the echo came as the agent returned.

**Cost.** Such a `connect` takes two of the kernel's ticks more. A task that is being prepared for a move is left alone, since the freeze would meet the reset.

| Reasoned through, and not built | Why |
|---|---|
| Hold a late SYN-ACK until the SYN has been repeated | Every connection that opens during a short freeze would take a whole second. |
| Report that a packet was too big | Linux then resends only segments over the least MTU. |
| Read the unacknowledged data from the socket | It takes the program's descriptor, and repair mode, which is unsafe while the program runs. |
| Hold only a SYN-ACK that is 0.6 to 1 s late, since an earlier one leaves a timeout under 2 s | A program that gives `connect` one second would then fail after an ordinary freeze. |
| Play a simultaneous open, so that the socket times a second handshake | It would lose ECN, and the task's firewall would see a SYN come in. |
