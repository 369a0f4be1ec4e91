# On a packaged host, `perch run`, `exec` and `copies` did not find the agent

**Found by** following the guide on Debian 13 with the package.

**How it showed.** With no `--cluster` and no `PERCH_CLUSTER`, `perch run` said that no agent on the machine takes namespaces, though one did. `perch exec` said of a task that ran there that it "has no namespace on this machine".
In a unit of systemd, which has no `HOME`, `perch run` failed for that. So the manual's own example of a program failed on every packaged host.

**Cause.** Two functions decided which cluster a command means. `loadCluster` had learned to fall back to `/etc/perch/cluster`. `openMachine` had not, and still took an unnamed cluster for that of `perch up`.

**Fix.** Both ask `runningHome` whether `perch up` runs a cluster.

**Test.** `TestAPackagedHostsCommandsFindItsAgent`, and the guide's program under `tests/stock/follow-guide`.

**Cost.** None.
