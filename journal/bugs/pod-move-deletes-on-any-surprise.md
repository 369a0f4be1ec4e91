# A pod's move answered every surprise by deleting the pod

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.**

| Script | What was lost |
|---|---|
| `podmove-cancelled-before-the-copy-deletes-the-pod`, `cancel-between-hops-deletes-the-pod` | A running pod, when its PodMove was deleted |
| `pod-that-ends-between-hops-is-deleted`, `job-that-ends-in-mid-move-runs-again` | The exit status and log of a pod that had finished. The Job ran again. |
| `preempted-twin-kills-its-pod` | A running pod, which moved into a twin that was being deleted |
| `pod-lost-in-mid-move-drops-its-checkpoint` | The last checkpoint |

**Cause.** A cancellation, a task that had ended and a task that was lost all led to `Abandoning`, which deletes both pods and the task. Nothing watched the twin during the copy.

**Fix.** That phase is now only for a pod that someone has deleted, or one that was lost with no checkpoint and no emptyDir and has an owner to replace it.

- A cancellation is read again after the wait for a turn. Between hops it stops nothing.
- When the task has ended, repeating the move's request tells which pod it ended in. That pod keeps its record.
- A deletion of either pod cancels the copying.
- The phase `Lost` waits for the operator while either pod has a checkpoint. The twin is handed over even if the old record went with its failed node.

The garbage collector also deletes a PodMove, once the pod's owners have gone. To tell that from a cancellation, the pod is left with only those owners, and the collector decides.

| Rejected on paper | Why |
|---|---|
| Refuse the deletion unless the garbage collector asks | Its user name differs between clusters. |
| Look the owners up | The controller would have to read every kind. |
| Resume the checkpoint at once | The other node may have done later work, which only the operator can judge. |

**Tests.** Those scripts, `holds-pods-checkpoint-outlasts-its-sources-reboot`, and `surprises_test.go` of the controller.

**Cost.** A lost StatefulSet's pod with a checkpoint or an emptyDir is not replaced until the operator acts. A twin that is deleted while no controller runs needed [another fix](twin-deleted-without-a-controller-kills-its-pod.md).
