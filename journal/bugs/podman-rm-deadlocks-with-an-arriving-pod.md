# `podman rm --all` deadlocks with an arriving pod (open)

**Found by** CI, once. `podman-pod-is-left-behind` had given its verdict, and ran out of time in its clean-up, since its drain [was still going on](standby-loses-an-ignored-zombie.md).

**How it shows.** On the target, `podman rm --all --force` and the agent's `podman container restore --pod` both sleep in `futex_wait`, also after the move has aborted. Killing the removal ends that. `podman-rm-deadlocks-with-an-arriving-pod` shows it within two tries, under both engines.

**Cause.** Probably Podman's own order of locks: a removal takes the pod's and then the container's, and a restore the other way round. No stack was taken. The agent never interrupts a restore, which could leave half a container.

**Left to try.** Kill a restore that outlasts its move's abort, and let the discard remove what it made.

**The scripts' clean-up** now kills its removal after 20 s, and goes on to the cgroups. No verdict depends on that.
