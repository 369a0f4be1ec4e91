# A restored store stayed at version 0.5

**Found by** reading the fix for `backup-from-before-the-upgrade-turns-the-fixes-off`.

**How it showed.** If no node that had followed 0.6 answered the first greeting, the store kept the rules of 0.5.

**Cause.** Only that greeting asked for the version.

**Fix.** A host that rejoins later raises it before its account is read, unless a node is known to have gone back or a replica has not been heard. If every node has rebooted, nothing shows
that the upgrade was finished, and `perch upgrade finish` must be run again.

The first attempt raised it past a router of 0.5, since the leader forgot the nodes' releases as the timeline began. An older test showed that.

**Test.** `TestAHostThatRejoinsLateBringsTheVersionThatItHadReached`.

**Cost.** None.
