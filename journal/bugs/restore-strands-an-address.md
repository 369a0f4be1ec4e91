# A restore left an address that could never run again

**Found by** an independent test of the operator's tools.

**How it showed.** A task was created after a backup, and lost. Once that backup was restored, `task restart` refused it for good.

**Cause.** Routers remember that the task exists, but not its kind, and no host had the kind `unknown`.

**Fix.** `task restart` takes `--kind` for such a task. That was already so when this was checked.

**Tests.** `TestATaskWhoseKindWasLostCanRunAgain`, and the script `restore-strands-an-address`.
