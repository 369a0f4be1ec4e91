# `gateway --check` passed a device's name that Linux never takes

**Found by** an independent test of nodes' settings.

**How it showed.** With `--device gw:0` the check passed, and a start exited 1, which systemd repeats for ever. The check also passed a plain file as `--netns` (`check-passes-a-bad-device`).

**Cause.** Only the name's length, and that the path exists, were checked.

**Fix.** The name is checked as the kernel does, and a bad one exits 2. The path must be a namespace.

**Tests.** A case each in `TestSettingsThatCanNeverWorkExitTwo` and the test of `--check`'s problems. The script failed before and holds after.

**Cost.** None.
