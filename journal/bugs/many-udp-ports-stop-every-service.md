# One Service with many UDP ports stopped every Service

**Found by** an independent test of the connectors.

**How it showed.** With a Service of 300 UDP ports and 17 pods, `perch-services` stopped translating, and no other Service's change reached pods (`many-udp-ports-stop-every-service`).

**Cause.** Each UDP port with over 16 backends took 4,093 slots, so 257 such ports overflowed the map of 1,048,576.

**Fix.** The number of slots now follows from the whole table. If it does not fit, each UDP port gets at most 251. If that does not fit either, it gets one for each backend. Slots are freed before any are taken. A table that fitted before has the same slots, so no socket changes its backend in an upgrade.
To share one set of slots among a Service's ports would keep the shares even, but needs another program in the kernel. That was not built.

**Tests.** That script, and `TestUDPPortsShareTheSlotsThatThereAre`.

**Cost.** As a table crosses one of those sizes, unconnected UDP sockets can get another backend, and shares are less even above it. With one slot for each backend, any change of a port's backends can move its sockets. A table with over 262,144 pairs of port and backend still overflows another map.
