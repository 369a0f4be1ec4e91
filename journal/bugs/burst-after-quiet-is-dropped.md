# A burst to the outside after 2 s of quiet was partly dropped

**Found by** an independent test of the fix that has an idle host ask for the gateways afresh, which caused it.

**Symptom.** With one router dead, 9 to 74% of a burst of 1,000 datagrams was dropped as `no_gateway`. With no fault, each such burst was reordered (`burst-after-quiet-is-dropped`).

**Cause.** Packets wait while the host asks. That queue was made for a host's very first packet, so it held 256, and later packets went past it.

**Fix.** It holds 4 MiB a task, and a packet waits behind others for its own address.

**Test.** `TestABurstThatWaitsForTheGatewaysArrivesWholeAndInOrder` fails without the fix.

**Cost.** That memory, for 0.1 s at most while a router answers.
