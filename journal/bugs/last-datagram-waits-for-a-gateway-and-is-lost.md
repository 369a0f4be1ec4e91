# A last datagram waited for a gateway and was lost

**Found by** an independent test of the clients and connectors.

**How it showed.** With one router dead, a program under `perch run` sent a datagram through a gateway and exited. One or two of six arrived.

**Cause.** The agent parked it for 0.1 s, for a second router's word on the gateways. The task was deleted meanwhile, with what it had parked.

**Fix.** The agent says whether a task has packets parked. `perch run`, DEL and GC wait up to 0.5 s for them before they delete it. An older agent says nothing, and nothing waits.

**Test.** `TestADeletionWaitsForPacketsThatAreParked` covers the wait, and `withGateways` the report. Only the script covers the two together: six of six arrive.

**Cost.** One more local call for each such deletion. Not timed.

**`perch task delete` and Go tasks did not wait** (last-datagram-dies-with-its-task), as a reading of this file found, and a freeze dropped such a packet too. The agent now sends what was parked whatever has become of its task,
unless a move has committed since. `TestAParkedPacketOutlivesItsTask` failed before. A packet that is still in the task's own device ends with the task, as one in a machine's queue does when it is switched off.
