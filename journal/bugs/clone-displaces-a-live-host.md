# A clone took a live host's name, and stopped its programs

**Found by** an independent test of the third release.

**How it showed.** A machine booted with a running host's name, and that host's tasks were lost (`cloned-host-name`). Two empty hosts that had swapped addresses could never register (`hosts-swap-addresses`).

**Cause.** A host was only a name, and nobody knew whether its holder lived. A rebooted machine and a clone send the same registration.

**Fix.** The leader calls the present holder. One answer marks the newcomer as a clone, and silence frees the name or the address. See [the roll call](../roll-call.md#clones).

**Tests.** `TestACloneDoesNotDisplaceALiveHost`, `TestANewLeaderKnowsTheClonesOfASilentHost` and `TestRebootedHostsChangeAddressByThemselves`.

**What failed.** The mark was first kept in the leader's memory, and a new leader that found the host silent gave the name away. It is now committed.

**Cost.** A change of address waits for the call.
