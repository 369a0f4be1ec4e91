# CRIU bound the ports of a few connections

**Found by** the fix of [a proxy's ports](move-uses-up-a-proxys-outgoing-ports.md), as what that had left.

**How it showed.** A container had 10 ephemeral ports, and a connection from each. After a move by CRIU it could reach no other backend (`criu-binds-the-ports-of-a-few-connections`).

**Cause.** CRIU binds the port of each connection that it restores, and the mover took over only those of a process with 16 or more.

**Fix.** The mover takes every plain connection if those that it would leave could be over a 64th of the namespace's ephemeral ports. That also covers many processes with a few connections each.
To take them always would add calls in the restored process to every small freeze, for ports that nobody lacks.

**What is left.** CRIU still binds the ports of connections over loopback, of those with two descriptors, and of those that are opening or closing. Nothing frees a bound port while its socket lives.
We tried, on a bound connection in a namespace with one ephemeral port: setting and clearing `SO_REUSEADDR` and `SO_REUSEPORT`, `IP_BIND_ADDRESS_NO_PORT`, clearing `SO_BUF_LOCK`, and binding again. After each, a `connect` to another peer still failed.
Left to try: take those connections from CRIU too.

**Test.** The script.
`criu-binds-the-ports-of-connections-with-two-descriptors` is expected to fail.
