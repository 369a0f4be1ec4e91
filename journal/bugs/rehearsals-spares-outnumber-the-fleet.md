# A rehearsal's hosts win if they outnumber the fleet

**Found by** an independent test of the [mend for a second restore](second-restore-gives-a-name-to-a-given-up-host.md), whose cost it is. It is open.

**How it shows.** Two or more agents are left from a rehearsal, outnumber the fleet's hosts, and answer the census of a restore with no current router. Their copies replace live tasks (`rehearsals-spares-outnumber-the-fleet`).

**Cause.** Such a majority is taken for the hosts of a real, earlier restore. By revisions alone the two cases are the same, so each rule that was tried traded one for the other.

**Left to try.** Have each host keep and name its store's id, which changes the wire format and the agent's state.
