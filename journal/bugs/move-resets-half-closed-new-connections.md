# A move reset half-closed new connections

**Found by** an independent test of the packet path.

**How it showed.** A client had sent its request and its FIN, in one segment, to a server that had only a SYN cookie for it. The client's move reset those connections (`move-resets-half-closed-new-connections`).

**Cause.** Such a server takes only a segment that is numbered at the connection's first byte. A restore queued the FIN as a segment of its own. CRIU sends that at once, and any kernel sends it again as its probe for a lost tail.

**Fix.** Package `tcprepair` writes a short request with `MSG_MORE`, outside repair mode, so that the FIN joins it. In repair mode the data counts as sent at once, and nothing joins it then. The mover takes such connections from CRIU.

**Cost.** Three more calls for each such connection, and under CRIU a look at each socket of a process that has under 32.

**What is left.** CRIU still restores such a connection if it has two descriptors, or is among under 16 plain ones in a process with 32 sockets or more.

**Tests.** The script, and `TestAShortRequestAndItsFINStayOneSegment`.
`criu-resets-half-closed-connections-with-two-descriptors` is expected to fail.
