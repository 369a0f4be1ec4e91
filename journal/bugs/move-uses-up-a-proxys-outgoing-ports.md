# A move used up a proxy's outgoing ports

**Found by** an independent review of the design.

**How it showed.** A container had a connection to one backend from each of its ephemeral ports. After a move, `connect` to a second backend gave `EADDRNOTAVAIL` (`move-uses-up-a-proxys-outgoing-ports`).

**Cause.** Linux shares a port that `connect` has chosen among different peers, but passes over any that a socket has bound. A restore bound every connection's port, and the comparison masked the bits that say so.

**Fix.** The restore lets `connect` choose, from an `IP_LOCAL_PORT_RANGE` of one port. It binds after all if the port is a listener's or is no longer ephemeral, or before Linux 6.3.
A standby's source says which ports were shared. Under CRIU the mover shares that of each connection which it carries itself, unless one of CRIU's sockets has it.

**Tests.** `TestARestoredConnectionSharesItsPortAgain`, `TestAnAcceptedConnectionBindsItsListenersPort`, and the script under both engines.

**Cost.** Six more system calls for each outgoing connection. CRIU still binds the ports of those that it restores itself: all of a process with under 16, and any that are not plain. So does a connection whose handshake is under way.
That stays open, and `criu-binds-the-ports-of-a-few-connections` is expected to fail.
