# The address of a server that had exited swallowed packets

**Found by** an independent test of namespaces.

**Symptom.** After a server under `perch run --address` exited, a client waited out its timeout before it tried a standby, and `perch trace` said Reachable (`stopped-server-hangs-clients`).

**Cause.** A task with no device dropped its packets. The agent echoes packets and answers probes by itself, so nothing showed that.

**Fix.** Such a task resets a SYN, and answers anything that is not TCP with an ICMPv6 error, to tasks and through gateways. It does not while it wakes from a move or the agent retries its device.
Other TCP segments are still dropped, since a namespace that is detached may come back with its connections. A trace reports `not_attached`.

**Test.** `TestATaskWithNoNamespaceRefusesClients` fails without the fix. The script holds.

**Cost.** A client that dials before a new task's namespace is attached is refused, where its SYN used to be repeated after 1 s. A trace's account has one more byte.

**Failed.** Refusing at once turned away the clients of a namespace that the agent had yet to find, in `TestAgentFindsANamespaceThatItWasNotToldOf`. So it first reads the attachment, while up to 16 packets wait.

**Left.** The store does not know of attachments, so `perch task get` still says running.
