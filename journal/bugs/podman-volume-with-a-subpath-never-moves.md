# A container that mounts a volume's subpath never moves

**Found by** an independent test of the runtimes, with `podman-volume-with-a-subpath-never-moves`. **It is open.** Only the refusal's reason, which was wrong, is fixed.

**Cause.** Podman 5 binds the subpath at a temporary path, gives runc that, and unmounts it once the container has started. So the configuration names a source that no longer leads to the container's files.

**What a fix needs.** None was built.

- The whole volume must be copied, though no mount shows it, since the source deletes it.
- The subpath must exist on the target before Podman makes the container there, and so before any file has arrived.
- The mount's source must be resolved inside the volume on both hosts, and compared again in the freeze. The container can rename that directory, or put a link in its place.

`engine/kubelet/subpaths.go` does the last for pods.
