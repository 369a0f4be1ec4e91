# A late dependant keeps the source's copy of a Podman container

**Found by** an independent test of the runtimes.

**How it showed.** A container was started with `--requires db --network none` while `db` moved. The move committed, and the source kept its copy of `db`.

**Cause.** Podman does not remove a container that another requires. The wrapper refuses only a latecomer that joins the task's network, and `--requires` is not in a bundle.

**Open.** No fix was built. The dependant has run, so removing it could destroy its only files. Asking Podman again before the commit would lengthen every freeze, and still leave a gap.
The agent keeps trying to clear up.

**Tests.** `podman-late-dependant-keeps-the-sources-copy`.
