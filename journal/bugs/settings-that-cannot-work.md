# Settings that cannot work were checked twice, and differently

**Found by** an independent review of the release's remaining packages, and an independent test of the operator's tools.

**How it showed.** `shards: 1000`, a lap of two hours and an unprintable rack exited 1, so systemd restarted the node for ever. `--check` passed a `runtime-dir` that
could not be made or was the data directory, and a `metrics-listen` of another machine. Trying every other setting showed the same for `dns`, `namespace-dir`, `netns`, and two settings on one port.

**Cause.** `--check` had a list of its own, and a start reported whatever the role's `Start` returned, with no way to tell a bad setting from a bad moment.

**Fix.** Each role has one `configure`, which runs first in both, and whose refusals exit 2. What depends on the machine, such as an address that comes up late, still exits 1, and `--check` now looks at all of it.
A runtime directory inside the data directory did start, but its mark would be restored with a copy of the log and pass that as current, so it is refused too.

Exit 2 for every refusal by the store as invalid was written and taken back: only a bad name is sure not to mend itself. So was exit 2 for a replica that `cluster.yaml` lacks, which would have kept down one that joined later and whose disk is mounted late (`TestAReplicaWhoseDiskIsNotThereYetIsRestarted`).
`--check` passes the package's missing `/run/perch-store`, which systemd makes.

**Tests.** `TestSettingsThatCanNeverWorkExitTwo` and `TestCheckFindsWhatWouldStopANodeAndChangesNothing` fail without the fix. `bad-settings-restart-for-ever` and `check-passes-what-cannot-start` hold.

**Cost.** Those exit codes change from 1 to 2. A `runtime-dir` inside the data directory must be moved out.
