# A Podman container could not move to a host that had just booted

**Found by** an independent test of the operator's tools, on stock guests. By its code, release 0.7 has it.

**How it showed.** Under AppArmor, a live move of a container without a volume aborted with "the target has not loaded the task's AppArmor profile", though the dry run had passed. A cold move stopped the container, and started it again on the source.

**Cause.** Podman loads its default profile when it starts a container, and not when it restores one. A container with a volume was spared by chance, since the move starts another to set the volume's owner.

**Fix** (`podman/prerequisites.go`). If the target lacks the `containers-default-` profile that a container has, the move starts a container with that profile and no program. Podman loads it under the source's name, whatever its own version.

**Cost.** One more `podman run` before the freeze, once for each boot.

**Tests.** `TestPodmansOwnProfileIsLoadedWhereItIsMissing` has stand-ins for Podman and the kernel's list. **The fix has not been run under AppArmor,** and neither has the script of this name in `tests/stock/tests`. containerd's default profile was not examined.
