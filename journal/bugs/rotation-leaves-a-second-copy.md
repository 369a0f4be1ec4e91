# A host that missed a rotation was never fenced

**Found by** an independent review of the release's operation.

**Symptom.** A host was cut off and stated off, and its task restarted elsewhere. The keys were replaced. When the host returned, its copy
ran on beside the new one for the 80 s that the script watches (`rotation-leaves-a-second-copy`). The docs had admitted this.

**Cause.** The host asks whether it has been given up, but no node could open the question, nor could it have opened the answer.

**Fix.** `keys.yaml` keeps the last 16 retired datagram keys. A router opens such a datagram apart from all others, looks only for that
question, and answers only with a fence, under the same key. A stolen key thus learns which hosts were given up, and nothing more.

| Option | Verdict |
|---|---|
| An unauthenticated "your key is unknown" | Not built. Anyone could then stop a host's tasks. |
| A host stops its tasks when nobody answers | Not built. It cannot tell that from a lost majority. |
| Replicas answer too | Not built. Their answer comes from another thread, later. So this fence needs one of the routers that the host knew. |

**Test.** `TestAHostThatMissedARotationIsStillFenced` fails without the routers' answer. The script now holds.

**Cost.** `keys.yaml` gains `retired`, which the third release cannot read.
