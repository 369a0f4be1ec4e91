# Going back after the finish stranded every host

**Found by** an independent test of the upgrade.

**How it showed.** The store and routers went back to 0.5 with the backup from before the upgrade. Each agent with `--namespaces` then exited with "the saved state has format 6".

**Cause.** An agent wrote the cluster version as its state's format, though 0.6 changed nothing in the layout.

**Fix.** The format is the last version that changed the layout. A restored store [learns the version from its hosts](restore-undid-an-upgrade.md), so that is now in a note, which 0.5 ignores.
The note names the host's last census, or else it would outlast going back, and a restore during the next upgrade would finish that too early.

**Tests.** `TestASavedStateIsOf05AndYetKeepsTheClusterVersion` and `going-back-after-the-finish-strands-hosts`.

**Cost.** One small file, written at each start and census. States of format 6 still open. 0.5 did change the layout, so an agent of 0.4 still refuses a state that was saved after a finish.
