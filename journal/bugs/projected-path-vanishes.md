# A resolved path in a projected volume was gone after a move

**Found by** [an independent test of pods](../independent-test-of-pods.md), by reading. `projected-path-vanishes` then showed it.

**How it showed.** A program resolved the links of a file's path, and remembered the result. After a move that path did not exist, though the volume's ConfigMap was immutable.

**Cause.** kubelet names each version of such a volume by the time. A move passed off the twin's version as an update, and removed the pod's, even if the two had the same files.

**Fix** (`kubelet/versions.go`). If they have the same names, modes, owners and contents, the twin's version is renamed to the pod's, and `..data` follows. kubelet goes by that link, so it removes the directory at its next real update. The pod hears of no change.
A rename, unlike a copy and a removal, keeps the twin's mounts of subPaths alive.

A volume whose files do differ, as one with a token, still changes as it does when kubelet renews it.

**Cost.** The target reads the twin's version once, before the freeze.

**Tests.** That script, and `TestAVolumeThatIsTheSameForTheTwinKeepsItsPaths`.
