# A clone displaced a paused machine

**Found by** a reading of [the manual against itself](../manual-disagreements.md).

**How it showed.** A machine was paused or cut off. A clone with its name and secret registered from another address for the first time. After 5 s the original was switched off, and its live tasks were lost.

**Cause.** The store hears just what it would if the machine had rebooted at a new address, and took silence for proof of that. It was left so because no rule both spares the original and lets the other return by itself.

**Fix.** The tasks come first. A host with anything to lose keeps its name against a caller at another IP address, until it is stated off. The leader alone decides that, so no format changes.
A caller that has the holder's IP address still displaces it after 5 s, since no other machine can be reached there.

**Cost.** A machine that crashes with tasks and returns at a new IP address is refused until `perch host off`. The refusal says so, and the packaged unit keeps trying. A drained one returns by itself, [unless a restored store awaits it](restore-keeps-a-drained-host-from-a-new-address.md).

**Dropped on paper.** A boot id differs in both cases. A note of the last registration on the disk is cloned with it. A search through other hosts finds a machine that is cut off in part, but not a paused one.

**Tests.** `TestACloneTakesNoTaskFromAPausedMachine` and `clone-displaces-a-paused-machine`. The script's first form passed without the fix, and `cloned-host-name` had the same flaw:
the clone saw the original's processes, and stopped before it asked the store.
