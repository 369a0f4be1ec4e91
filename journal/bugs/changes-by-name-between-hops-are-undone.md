# A change made under a pod's name between hops was accepted, and then undone

**Found by** an independent test of the fixes to the Kubernetes connector.

**Cause.** Between hops the name is the twin's. The controller overwrites a twin's gates and owners with its pod's, and `perch-names` refused only changes to labels and annotations.

| Script | How it shows | State |
|---|---|---|
| `gate-closed-by-name-between-hops-reopens` | A closed readiness gate was open after the move. [Mirroring gates](twin-misses-later-changes.md) caused it; in 0.5 the hop waited. | The policy `perch-gates` refuses the change, and names the record that takes it. |
| `owner-added-by-name-between-hops-is-dropped` | A second owner is dropped, so the pod is deleted with its first. It is in 0.5 too. | `perch-names` refuses it. A StatefulSet may still adopt the twin, and the controller saves that owner (`TestAPodIsOrphanedAndAdoptedByItsNameBetweenHops`). |

**Cost.** Between hops a gate or an owner must be set on `NAME-moving-…`.
