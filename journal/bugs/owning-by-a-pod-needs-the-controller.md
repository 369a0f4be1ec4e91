# No pod could be named as an owner while no controller ran

**Found by** the author of [the fix that caused it](moved-pod-loses-what-it-makes.md) (`owning-by-a-pod-needs-the-controller`). An independent test then found that no pod got its ephemeral volume (`ephemeral-volume-needs-the-controller`). It was in no release.

**Cause.** The API server asked the webhook about every new reference to a pod, also to one that had never moved, and refused the object if nobody answered.

**Fix.** The controller gives the webhook a condition with the first eight digits of each UID that a pod has left or is leaving. It writes that before each copy, and prunes it every 10 s. Applying the manifest keeps it. Without it the webhook is asked about every pod, which loses nothing.

| Rejected on paper | Why |
|---|---|
| `failurePolicy: Ignore` | What a moved pod made in an outage would be accepted, and then collected. |
| A label on the namespaces that have had a move | After one drain that is most of them. |
| A policy with the moved pods as its parameters | It would run once for each, on every write in the namespace. |

**Tests.** That script, `moved-pod-loses-what-it-makes`, and `moved_test.go` of the controller.

**Cost.** A move makes up to three more calls before its copy. Naming a listed UID still fails while no controller runs. Past 10,000 UIDs the prefixes get shorter, and match other pods too.
