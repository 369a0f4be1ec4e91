# A pod's infra container, a refused sidecar and the stand-in got in a Podman task's way

**Found by** an independent test of the runtimes.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `podman-pod-with-a-volume-never-moves` | A pod of `pod create --volume` was refused. | Its infra container mounts the volume too, and counted as a stranger, since it is not dumped. | Both machines count it as the task's. With `BIND=1` the target's `pod create` then failed for want of the directory, so an empty one stands there for that moment. |
| `podman-refused-sidecar-keeps-the-sources-copy` | The source kept its copy, and every move back aborted. | Podman keeps the record of a sidecar that was refused its start, and removes nothing that it depends on. | Dependents that never ran are removed first, without their volumes. `TestOnlyDependentsThatNeverRanGoWithATask` has the order. |
| `podman-stand-in-takes-seven-of-the-pids-limit` | A moved container could not fork. | The stand-in joins its cgroups, by which Podman finds them, under version 4.3 too. | It stays out of the `pids` hierarchy. |

**Still open.** Cgroup v2 has one hierarchy, so there the stand-in's threads still count. Raising the limit by as many was rejected on paper: the next move would carry the raised one, and `podman update` would undo it.
The test machines have no controllers under version 2, so `TestAStandInStaysOutOfTheLimitOnProcesses` shows it only by the cgroups that it would join.

**Cost.** Removing a copy lists Podman's containers once more, outside the freeze.
