# A hot server's thaw overflowed its device, and some connections slept for seconds

**Found by** an independent test of the packet path, as `hot-server-resumes-late`. Release 0.7 has it.

**How it showed.** A server with 2,000 connections and 3,000 requests a second was moved by CRIU, with a freeze of 1 to 2 s. Nearly all answers came within half a second of the commit. In some moves a few came up to 11 s later.

**Cause.** At the thaw the agent gave the kernel all the packets of the freeze, and only then began to read the device. Each drew an acknowledgement and a reply, and the device's queue takes 4,096.
In the two moves that had stragglers while we watched its counter, it had dropped 796 and 1,495 packets. A capture at the clients showed replies that first came 1.5 to 2.5 s after their requests were acknowledged.
No agent had seen those replies, so none could resend them. The restored sockets had taken the thaw's backlog for their first round trip, and had timeouts of 1.5 to 3 s.

**Fix.** The agent reads the device dry after every 256 of those packets. For the next second, whatever a turn leaves in the device goes to the outlet at once, and not after 50 ms.
[A later fix](thaw-of-a-sender-stops-its-host.md) bounds those reads.

**Test.** `TestAThawLosesNoAnswerToTheDevicesQueue` had 4,096 of 10,000 answers before. The device dropped packets in 2 of 9 moves before, and in none of 9 after.
In the six of those whose load ended near the thaw, the last answer came at most 1.2 s after the commit or the load's end. A quarter of the CPU was stolen, so that says little of the usual time.

**Cost.** A thaw with over 256 waiting packets keeps the host's lanes stopped while it also reads their answers. A smaller one is unchanged.

**Wrong guess.** That the clients dropped replies as too old, after a resend with a newer clock had overtaken them. They counted few such drops.

| Not built | Why |
|---|---|
| Lengthen the device's queue at the thaw | That waits for the machine's network lock, and Linux stops the queue meanwhile. |
| Deliver in turns, with the lanes running | New acknowledgements would wait behind the backlog, or need a queue for each peer. |

**A second overflow** came in the seconds after the thaw, while the agent worked off its backlog. A trace showed replies that never left the device, and sockets that then slept for 5 s.
In eight moves at about 10,000 requests a second, on crowded cores, the device dropped 440 and 6,987 packets in two of the four with the usual queue, and none in the four with one that was eight times as long.
So a task that arrives with 256 peers or more now gets that queue before its sockets are restored (`TestATaskWithManyPeersArrivesOnALongQueue`).
It keeps it, since a change of length drops packets. A flood of its own can then hold eight times as much of the kernel's memory.

**What is left.** Thousands of connections to a few peers get the usual queue. A program that writes over 4,096 packets faster than its agent reads them still loses some to TCP's timers. Clients' own timers still fire in a freeze of over 200 ms.
