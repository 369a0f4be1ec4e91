# A running client never found the store again

**Found by** independent tests of the clients, of the operator's tools and of restores, in the release.

| Trigger | Cause | Fix |
|---|---|---|
| A vouch set the term back, and the old leader's machine stayed down. | Lower terms are ignored, and a leader that could not be dialed was never given up. | Any leader that nobody names for 12 paces is given up. |
| The leader went silent, and calls had 100 ms each. | The polls began after 100 ms, and ended with the call. | They go on for 20 paces after a call that got no answer. |
| All replicas were replaced while the client was idle. | A removed replica named no members. | It names those of the leader that it hears (`Core.Successors`). |
| A replica that was cut off and removed answered during an outage. | Its old list replaced the client's. | A list counts only from a member, or from the leader. |
| The store was restored elsewhere. `perch run` then leaked its task. | `cluster.yaml` was read once. | A client with no leader reads it again. |

Only addresses that are new in the file are taken up. A program that has pointed its client at other replicas, such as a drill's, must not fall back to the live ones.

A host's client also tries the next replica after 0.5 s, and not 2 s, which was all the time that `Agent.Close` has. Registration has a route of its own, and is as it was.

**Tests.** Those in `client/leader_test.go`, and `TestARemovedReplicaSendsCallersOn`.

**Cost.** Up to 2 s of polls after an interrupted call, a cancelled watch included.
