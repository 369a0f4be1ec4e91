# A pod's move widened the modes of its claim's files

**Found by** a second independent test of the connectors.

**How it showed.** A pod had an `fsGroup`, and an init container that made a key private. Its move changed the key's mode from 600 to 660 under the running pod. The script is `pod-move-opens-a-claims-private-files`.

**Cause.** The twin's kubelet applied the `fsGroup` to every file as it mounted the claim, and a twin's init containers do not run.

**Fix.** A twin with a claim and an `fsGroup` gets `fsGroupChangePolicy: OnRootMismatch`. The pod's own kubelet has made the root match, so the twin's changes nothing.

**What is left.** If the pod has changed the group of the claim's root, or narrowed its mode, kubelet still widens every file. That happens as the twin starts, before any agent compares the two. The controller cannot see the root, and the source's agent does not know the `fsGroup`, so a refusal needs a new question between them. A twin without the `fsGroup` would lose it for its Secrets and emptyDirs. The script for that case is `pod-move-opens-a-claim-whose-root-is-private`.

**Cost.** The pod's spec gains that field.

**Tests.** `TestATwinLeavesTheModesOfAClaimsFilesAlone`, and the script.
