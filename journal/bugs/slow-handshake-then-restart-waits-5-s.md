# After a slow handshake, a message that an agent's restart loses waits for seconds (open)

**Found by** [the audit](../audit.md#a-handshake-that-measured-an-outage).

**How it shows.** A handshake is held up for under 1 s, and the client's agent is then down as the first message is sent (`slow-handshake-then-restart-waits-5-s`).

| Handshake | The agent is down | Wait after its return |
|---|---|---|
| Prompt | briefly | 0.1 s |
| 0.8 s | briefly | 1.7 s |
| 0.9 s | for 2.1 s | 2.6 s |

**Cause.** A socket that has not repeated its SYN times the handshake by its own clock, so no echo can shorten it. The next agent has no copy of the message, and can rouse only a socket that has timed out once.

| Reasoned through, and not built | Why |
|---|---|
| Hold a late SYN-ACK until the SYN has been repeated | Every connection that opens during a short freeze would take a whole second. |
| Report that a packet was too big | Linux then resends only segments over the least MTU. |
| Read the unacknowledged data from the socket | It takes the program's descriptor, and repair mode, which is unsafe while the program runs. |
| Hold only a SYN-ACK that is 0.6 to 1 s late, since an earlier one leaves a timeout under 2 s | A program that gives `connect` one second would then fail after an ordinary freeze. |
| Play a simultaneous open, so that the socket times a second handshake | It would lose ECN, and the task's firewall would see a SYN come in. |
