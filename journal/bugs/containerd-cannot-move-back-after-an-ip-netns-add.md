# A containerd container could not move back after an `ip netns add`

**Found by** an independent test of runtimes through an upgrade.

**How it showed.** Where `/run` is no shared mount, the file of a departed container's namespace stayed, and moves back aborted with "device or resource busy".

**Cause.** The boot's first `ip netns add`, or Podman, binds `/run/netns` on itself with all that is mounted in it. Perch unmounted the copy, and the hidden original kept the file busy.

**Fix.** A thread with a private copy of the mounts uncovers that one, and removes the file. Linux then detaches it in every other namespace.
Making that bind first was rejected on paper, since it would hide other programs' mounts in the same way.

**Test.** The script of this name.

**Cost.** None, unless the file is busy.
