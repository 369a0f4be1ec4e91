# No lookup found a socket with `SO_BINDTODEVICE`

**Found by** an independent test of sockets and gateways.

**How it showed.** A move lost two thirds of a closed connection's reply (`closed-connection-on-a-device-is-lost-in-a-move`), or aborted for one that waited to be accepted
(`waiting-connection-on-a-device-aborts-a-move`). An IPv4 connection was reset after a move (`ipv4-socket-on-a-device-is-reset`), and a server on 0.0.0.0 refused everyone (`ipv4-server-on-a-device-is-unreachable`).

**Cause.** `sock_diag` matches such a socket only if the request names the interface. Neither `ipv4` nor `tcpstate` did.

**Fix.** Both name the task's device.

**Tests.** `TestAClosedConnectionDeliversAllItsBytes` and `TestAnIPv4ConnectionOnADeviceOutlastsItsAgentAndItsRecord`.

**Cost.** None.
