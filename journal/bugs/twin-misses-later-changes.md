# A twin missed what happened to its pod after it was made

**Found by** an independent test of the connectors. All are in 0.5 too.

| Script | How it showed | Fix |
|---|---|---|
| `second-hop-undoes-changes-to-a-pod` | A removed annotation came back, and a new finalizer and owner went. | A twin lists the annotations that it inherited, and gets them anew. New owners are saved. |
| `pod-deleted-between-hops-skips-its-finalizer` | The record went at once. | Finalizers pass from record to record. |
| `twin-puts-a-relabelled-pod-back-in-its-service` | A replica got the primary's writes. | Labels are mirrored from the twin's creation to the handover. |
| `pod-move-reopens-a-closed-readiness-gate` | The gate was open after the move. | So are gates. |
| `move-makes-an-unready-pod-ready` | An unready pod got connections. | Its twin starts behind a readiness gate, and the handover waits until the new kubelet can have seen the probe fail. |

**Cause.** The twin was copied once from a record that went on changing, and its probes pass unrun.

**What failed.** At first a policy only kept an unready pod's twin from reporting. That twin never showed that it had started, so the second hop never came.
The handover also waited for the longest that a probe could take to fail, which was four minutes in `holds-moved-pod-reports-its-own-readiness`. It now ends at kubelet's report.

The garbage collector also takes a deleted owner off a pod, so a missing owner does not show that the pod was orphaned. The policy `perch-owners` therefore refuses others that change between hops.
At first it let the collector through, and so [whatever looked like it](owner-removed-between-hops-comes-back.md).

**Tests.** Those scripts, and `changes_test.go` of the controller.

**Cost.** An unready pod's handover waits for its probe to fail anew, and its owner makes no pod meanwhile.
