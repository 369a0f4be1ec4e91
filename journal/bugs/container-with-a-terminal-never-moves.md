# A container with a terminal or a user namespace did not move, even cold

**Found by** a review of the manual's caveats.

**How it showed.** A container of `podman run -dit` or `ctr run --tty --detach` was refused every move, so its host could not be drained.

**Cause.** A runtime wants the terminal when it creates the container, which on a target is long before runc makes one.

**Fix.** The wrapper gives the runtime a terminal of the stand-in's. That takes the container's own from runc, and relays bytes and sizes between the two. Such a container now moves cold.
Its containerd record is sent in a form that a target of 0.5 fails on before the stop, since that release would first call runc after the commit.

**What failed.** Under containerd the move hung before the stop: the shim opens a terminal's output for writing first, which waits for a reader. The agent is now that reader for the moment.

**Still open.** Neither of these was attempted.

- Under runc alone the terminal's master is with a program of the owner's, which stays behind: `runc-container-with-a-terminal-never-moves`.
- A container with a user namespace needs a network namespace that it owns, and a target attaches the network before the container exists: `container-with-a-user-namespace-never-moves`.

**Tests.** The scripts `podman-container-with-a-terminal-never-moves` and `containerd-container-with-a-terminal-never-moves`.

**Cost.** One more pseudo-terminal and one more copy of its bytes, until the container next restarts.
