# A handover that the API server refused stranded its pod

**Found by** an independent test with the admission plugin `OwnerReferencesPermissionEnforcement` (`owner-permission-check-strands-a-moved-pod`).

**How it showed.** The move stayed in `Adopting` with no message. Its hold stayed too, so the Deployment could make no pod.

**Cause.** Giving the twin its owner writes `blockOwnerDeletion`, for which the plugin wants `update` on the owner's `finalizers`. That write, like the rest of the handover, was first tried after the commit.

| Option | Verdict |
|---|---|
| Grant `finalizers` on the usual owners | Mends the script only. Owners are of any kind, and any policy or webhook can refuse any of the writes. |
| Drop `blockOwnerDeletion` when it is refused | The pod would differ after its move, and a foreground deletion would not wait for it. |
| Ask by `SelfSubjectAccessReview` | Sees RBAC, and no admission rule. |
| A list of dry runs, beside the handover | Would drift from the real steps. |
| Run the real steps on copies, with a client that only makes dry runs | Chosen. |

A dry run stores nothing, so its answer lacks the earlier steps: the PodMove would come back without the owners that the next step reads. The client therefore drops the answers.
Each patch is thus judged against the record as it is before the freeze. A rule against deleting a labelled pod refuses the move, though the real deletion comes after the labels have gone. That errs on the safe side.

Two more waits of the same kind were found by reading. A first hop is pointless if the second twin would be refused, so that is tried too; "already exists" and "exceeded quota" come last in the API server, and count as admitted.
And `Releasing` waited for good if the policy `perch-hold` was missing. A move now holds its twin's name from the start, and sees that work before the freeze. It cannot hold the pod's own name so early, since seeing that one is the proof that the owner is held.

A refusal alone would keep such a cluster from ever draining, so the manifest grants `update` on `*/finalizers`, which has no endpoint, and `delete` on the kinds that it hands over, which the plugin wants for any change of owners.

A rule can still appear during the copy. So any step's error is now put at the end of the move's message, and in an Event.

**Tests.** `TestAHandoverThatWouldBeRefusedStopsTheMoveBeforeItsFreeze` (seven rules under three kinds of owner), `TestAPodThatCouldNotGetItsNameBackMakesNoFirstHop`, `TestNoPodFreezesWhileHoldsDoNotWork` and `TestAHandoverThatIsStuckSaysWhy`.

**Cost.** Seven to nine dry runs and five lists for each hop, before it takes its turn and so outside the freeze. New pods are checked against a move's hold for longer.
