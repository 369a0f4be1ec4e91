# A device was known by its name, and a namespace by its path

**Found by** independent tests of containers and `perch run`.

**How it showed.** A task renamed its device, or gave it a description. The agent's next start cut it off for good, and `host off` no longer stopped its program.
And when a new container got the path of a dead one's namespace, the dead one's `discard` was given that path, and killed the new container.

**Cause.** A record named its device by name and alias, which the task can change. The path went to the mover unchecked.

**Fix.** A record holds the namespace's cookie (`SO_NETNS_COOKIE`) and the device's index, and every lookup goes by those. Before each step the agent looks where the path leads,
and passes none if that is another namespace. `PERCH_CONTAINER` is still set. A path that leads nowhere is still passed, since programs clear up by its name.

The namespace's inode number was considered first, but kernels reuse it. A bind mount would pin it, but would keep a dead container's namespace alive until a DEL.

**Tests.** `TestRenamedDeviceIsStillTheTasks` and `TestMoverIsNotGivenAnotherNamespaceAtTheSamePath` in `tests/namespaces`. Both failed without the fix.

**Cost.** Records gain a field, which the third release's get when an agent opens their devices. Each step enters the namespace once more.

**What is left.** Before Linux 5.14 there is no cookie. There the device is found by its alias alone, so it may be renamed (`TestRenamedDeviceIsFoundWithoutAnIdentity`, on a new kernel with the identity
cleared). A changed alias or a reused path still needs 5.14, since nothing else names a namespace for good. A path can still be reused while a step is running (`path-is-reused-during-a-step`).

**Two cures for that were weighed, and neither built.** A path to a descriptor that the agent holds could not be reused, but move programs clear up by the path's own name, as the released manual has them do.
Having ADD wait for a step on the same path comes too late: the runtime makes the namespace before it calls ADD, so a `discard` that deletes it by name still hits the new one. Only the owner of the paths can keep them apart.

**A bug that this fix caused.** An independent tester found that programs which CRIU had restored ran on after their tasks were deleted. Their endings had the path `/proc/AGENT/fd/N`, which had since passed to a socket.
Opening that gives `ENXIO`, which counted as a failure to look, so `discard` was put off for ever. A path that cannot be opened and is not on the namespaces' file system now leads nowhere. `TestPathOfASocketLeadsToNoNamespace` failed without that.

**A third cure was tried by hand, outside the agent:** a mount namespace for the step, with the path pinned by a bind mount. It does not pin. When the runtime unlinked the path, Linux detached the step's mount too, and the path led to the new container's empty mount point.
That keeps `nsenter` out of the new container, but only with private mounts, under which a step's own mounts and unmounts (`ip netns add`, a runtime's) no longer reach the machine. `ip netns delete` would still unlink the new one, and a resident mover gets no help.
A link with the same last element, leading to a descriptor, would pass the script. But it would break programs that unmount or remove the path, and not help those that use the name, which is what `ip netns` takes.
The release promises the runtime's own path, and the runtime can rebind that between any look of the agent's and the step's use of it, without calling Perch. So no change to the agent alone closes the gap.
