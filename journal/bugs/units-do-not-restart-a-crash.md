# systemd did not restart a node that had panicked

**Found by** reading, and an independent test of triggers taken from public reports about other systems.

**How it showed.** A SIGHUP just after the start ended 30 nodes of 30 (`reload-at-start`). By systemd's rules, neither that nor a panic was restarted.

**Cause.** Go exits with 2 after a panic, which the units took for bad settings. `Restart=on-failure` counts death by SIGHUP as a clean exit.

**Fix.** The units have `Restart=always`, and `GOTRACEBACK=crash`, so a panic aborts. They forbid core files, which would hold the keys.

**Tests.** `TestUnitsRestartAfterCrashesButNotAfterBadSettings` applies the units' settings to real processes. It does not run systemd.
