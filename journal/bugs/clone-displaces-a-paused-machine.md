# A clone displaces a paused machine (open)

**Found by** a reading of [the manual against itself](../manual-disagreements.md). It was shown by a unit test only.

**How it shows.** A machine is paused or cut off. A clone with its name and secret registers from another address for the first time. After 5 s the original is switched off, and its live tasks are lost.

**Cause.** The store hears just what it would if the machine had rebooted at a new address. That machine is promised to come back by itself, so no rule keeps both promises.

**Dropped on paper.** Refusing until `perch host off` would need an operator after every reboot under DHCP. A boot id differs in both cases.
A search through other hosts finds a machine that is cut off in part, but not a paused one.

**Test.** `TestACloneTakesNoTaskFromAPausedMachine` is expected to fail.
