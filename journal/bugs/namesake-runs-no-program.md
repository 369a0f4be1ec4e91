# A host that goes by its address after a restore cannot start programs

**Found by** an independent test of the [mend for a second restore](second-restore-gives-a-name-to-a-given-up-host.md). It came with the rule that a rehearsal's host takes no live host's name, and is open. No cure was built.

**How it shows.** After two restores of one backup, two machines claim one name, and the store files one under its address. That one keeps its tasks, but `perch run` is denied there, and its agent exits after a reboot (`namesake-runs-no-program`).

**Cause.** The agent names itself by its own setting in each call.
