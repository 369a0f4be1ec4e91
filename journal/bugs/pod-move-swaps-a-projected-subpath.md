# A move swapped the file of a projected volume's subPath

**Found by** an independent test of the connectors, with `pod-move-swaps-a-projected-subpath`. Release 0.7 has it.

**How it showed.** An immutable ConfigMap in a projected volume was made again. The pod's subPath read the old value until its move, and the new one afterwards.

**Cause.** [The comparison of subPaths](pod-move-swaps-a-read-only-subpath.md) left projected volumes out, since a token or the pod's name must differ in a twin, and a node cannot tell those files from a ConfigMap's.

**Fix.** Both nodes note a digest of each such subPath. The controller, which has the spec, names in the twin's arrival the mounts that show only ConfigMaps and Secrets (`controller/subpaths.go`). The target refuses a difference in those.

**Cost.** A field of the arrival, which 0.7 ignores. A `subPathExpr` is compared only if the volume has no other kind of source.

**Tests.** That script, `TestOnlyASubPathOfConfigMapsAndSecretsMustReadTheSameInATwin` and `TestAProjectedSubPathIsComparedOnlyIfTheControllerNamesIt`.
