# After an upgrade or a restore, another machine could take a live host's name

**Found by** an independent test of the operator's tools.

**Symptom.** A host's link was down for 12 s, and a machine with another identity started under its name. It got the name, and the host's program was killed (`another-machine-takes-a-live-name`).

**Cause.** Only a registration records a host's machine, and an agent with namespaces keeps its incarnation through restarts. So every such host that came through the upgrade had none,
and so had each that registered after a restored backup. The store took "unknown" to match every machine.

**Fix.** A host with tasks gives way to silence only if its machine is known, and is the caller's.

**Test.** `TestASilentHostOfAnUnknownMachineKeepsItsName` fails without the fix. The simulation's hosts and the driver's rig had no machines, and relied on the fault; they now name them.

**Cost.** Such a host, or one whose machine has no identity, needs `perch host off` if it reboots at a new address with tasks.

**Not chosen.** Sending the machine in the census and at each restart of an agent would spare that, for a new request and a wire field.
