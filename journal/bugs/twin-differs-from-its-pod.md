# A twin differed from the pod that moved into it

**Found by** an independent test of the Kubernetes connector, in the release.

**Cause.** A twin is a new record. The API server and kubelet work everything out for it a second time, and it has another UID.

| Script | How it showed | Fix |
|---|---|---|
| `moved-pods-probe-gets-another-environment` | Probes got the twin's name and a Secret's new value, failed, and had healthy pods restarted. | The move carries each container's first environment, and `perch-runc` gives it to every exec. |
| `pod-move-deletes-what-the-pod-owns` | The garbage collector deleted a driver's worker and ConfigMap with its old record. | Five kinds are handed to the twin. The old record is deleted with the orphan policy, so others stay too. |
| `pod-move-restarts-its-deadline` | `activeDeadlineSeconds` began again. | The twin's is cut by the time between the two starts. |
| `pod-move-undoes-a-change-to-its-spec` | A confirmed resize and toleration were gone. | A twin notes the digest of its pod's spec, and is replaced if that changes. The policy `perch-spec` refuses changes during the copy. |
| `pod-with-matchlabelkeys-never-moves` | The API server refused to merge the keys twice. | The twin keeps the merged selector and drops the keys. It also leaves its priority to admission. |
| `pod-with-a-subpathexpr-never-moves` | The twin bound a directory with its own name. | Variables that come from the record or the node are replaced by their values. |
| `twin-keeps-an-unready-pod-in-its-service` | The twin's exec probes pass unrun, and a policy hid the pod's own failure. | The policy admits an unready status if no container's state has changed, and the twin then loses its labels. |

A twin to which admission gives a lower memory limit refuses the move.

Writing the values into the twin's record was rejected on paper: the controller would have to read Secrets, and would show them to anyone who reads pods. For the same reason it does not hand over every kind.

**Tests.** Those scripts, `TestAnExecGetsTheEnvironmentThatItsContainerBeganWith`, `TestWhatAPodOwnsFollowsIt`, `TestATwinLeavesTheServicesOfAnUnreadyPod` and `spec_test.go`.

**Cost.** Five lists of a namespace's metadata after each hop, outside the freeze. The controller may list and edit ConfigMaps, Services, claims and Jobs. A dependent of another kind is no longer deleted with a pod that has moved.

Three of these fixes' faults were mended later: [the freeze](freeze-takes-a-pod-out-of-its-service.md), [the labels](moved-pod-reads-that-it-has-no-labels.md) and [the owners](pods-that-move-together-lose-their-owner.md).
