# A twin differed from the pod that moved into it

**Found by** an independent test of the Kubernetes connector, in the release.

**Cause.** A twin is a new record. The API server and kubelet work everything out for it a second time, and it has another UID.

| Script | How it showed | Fix |
|---|---|---|
| `moved-pods-probe-gets-another-environment` | Probes got the twin's name and a Secret's new value, failed, and had healthy pods restarted. | The move carries each container's first environment, and `perch-runc` gives it to every exec. |
| `pod-move-deletes-what-the-pod-owns` | The garbage collector deleted a driver's worker and ConfigMap with its old record. | Five kinds are handed to the twin. The old record is deleted with the orphan policy, so others stay too. |

Writing the values into the twin's record was rejected on paper: the controller would have to read Secrets, and would show them to anyone who reads pods. For the same reason it does not hand over every kind.

**Tests.** Those scripts, `TestAnExecGetsTheEnvironmentThatItsContainerBeganWith` and `TestWhatAPodOwnsFollowsIt`.

**Cost.** Five lists of a namespace's metadata after each hop, outside the freeze. The controller may list and edit ConfigMaps, Services, claims and Jobs. A dependent of another kind is no longer deleted with a pod that has moved.
