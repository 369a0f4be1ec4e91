# A node knew only the backends that it offered just then

**Found by** an independent test of the connectors. All are in 0.5 too.

| Script | How it showed |
|---|---|
| `moved-client-sees-a-local-services-backend` | After a move, `getpeername` gave the backend. |
| `moved-udp-socket-keeps-its-old-nodes-backend` | A moved socket kept a backend that had ended. |
| `udp-socket-outlives-a-recreated-service` | So did one whose Service was installed again. |

**Cause.** One table chose backends for new sockets, and also explained the old ones, which come from other nodes and earlier times.

**Fix.** Each node lists every backend of every Service. A departure outlasts its Service. A new process reads its predecessor's list, and so finds those that left while none ran.

Reconnecting every marked socket whose peer is no backend was rejected on paper: a socket keeps its mark when it later connects to something else.

**Tests.** Those scripts, and `TestANodeFollowsBackendsThatItNeverOffered`.

**Cost.** One more map, with an entry for each backend.
