# A pod's move widened the modes of its claim's files

**Found by** a second independent test of the connectors.

**How it showed.** A pod had an `fsGroup`, and an init container that made a key private. Its move changed the key's mode from 600 to 660 under the running pod. The script is `pod-move-opens-a-claims-private-files`.

**Cause.** The twin's kubelet applied the `fsGroup` to every file as it mounted the claim, and a twin's init containers do not run.

**Fix.** A twin with a claim and an `fsGroup` gets `fsGroupChangePolicy: OnRootMismatch`. The pod's own kubelet has made the root match, so the twin's changes nothing.

**Cost.** The pod's spec gains that field.

## A root that the pod has changed

If the pod had changed the group of the claim's root, or narrowed its mode, kubelet still widened every file (`pod-move-opens-a-claim-whose-root-is-private`). That happens as the twin starts, before any agent compares the two.

| Option | Verdict |
|---|---|
| A twin without the `fsGroup` | Its Secrets would lose that group at their next update. |
| Widen the root while the twin starts | The running pod would see that. |
| The controller asks the agent for the root's mode | It needs a new message, and the controller would have to know which drivers apply an `fsGroup`. |
| **The node notes the root before the pod can change it** | Chosen. |

As `perch-runc` creates a container, a root that is setgid, open to its group, and in one of the container's additional groups shows that kubelet has applied an `fsGroup`. It notes that in the sandbox (`pod/groups.go`).
If that root has changed since, the pod has an obstacle, which the controller hears of before it makes a twin. That costs one `stat` for each writable claim, at a start and at a check.

Such a pod is refused and not carried, since nothing can keep kubelet from the files. The check is missed for a pod that an older `perch-runc` started, and for a root that changes between the check and the twin's start (`pod-move-opens-a-claim-whose-root-has-just-changed`).

**Why no check can close that gap.** The twin's kubelet reads the root as it mounts the claim, before it calls the runtime or a network plugin, and so before any code of Perch's runs for the twin. The pod runs on meanwhile, since its freeze needs the twin's containers.
So the pod can change the root after any check, and before kubelet reads it. To set the modes back afterwards would undo the pod's own changes of that time, and the pod would have seen the wider ones.
Only a twin without the `fsGroup` is safe from kubelet, and the table says what that breaks. A second check as the twin is given its node would narrow the gap, and was not built.

**Tests.** `TestATwinLeavesTheModesOfAClaimsFilesAlone`, `TestARootCountsAsChangedOnlyIfKubeletHadGivenItTheGroup`, the first two scripts, and `perch-drain-opens-a-claim-whose-root-is-private`.
