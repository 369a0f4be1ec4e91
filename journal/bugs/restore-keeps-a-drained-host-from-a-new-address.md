# A restore keeps a drained host from a new address (open)

**Found by** an independent test of [the fix that caused it](clone-displaces-a-paused-machine.md).

**How it shows.** A drained machine is down during a restore, and boots at a new IP address. It is refused until `perch host off`.

**Cause.** An awaited host counts as having something to lose.

**Why it stays.** The lost history may have uncordoned the host and given it tasks, and the caller may be its clone. The store hears the same in both cases, and admitting the caller would lose those tasks.

**Test.** `restore-keeps-a-drained-host-from-a-new-address` is expected to fail.
