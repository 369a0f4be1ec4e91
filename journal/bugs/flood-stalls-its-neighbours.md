# One task's flood stalled its neighbours, and filled a firewall's table

**Found by** an independent test of the third release.

**How it showed.** A UDP flood on a full link stalled the host's other tasks for up to 12 s (`noisy-neighbour`). One flow made 25,000 entries in the receiver's firewall (`conntrack-fills`).

**Cause.** The agent read whatever a task sent, and so filled the card's queue. Whenever its socket was full, it sent from a new one, with a new port.

**Fix.** It watches the link's backlog, and stops reading only the devices that send much. It sends from a fixed few ports. Beside a flood, a quiet connection got as many echoes as without Perch.

**Tests.** `TestAFullLinkHoldsBackOnlyHeavySenders` and `TestSourcePortsAreFewAndSteady`.

**Not chosen.** A small send buffer pushes back too, but datagrams for a dead neighbour fill it for seconds ([lanes](../lanes.md#devices)).
