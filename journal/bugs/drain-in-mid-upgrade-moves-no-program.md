# No program moves between 0.4 and a later release

**Open.** **Found by** an independent test of the operator's tools, in 0.5.

**How it shows.** A drain of a host of 0.4 waits for its programs if all targets are upgraded. After going back to 0.4, a program that a later release started or moved cannot move.

**Cause.** 0.4 neither sends nor receives a program's files, and the formats of its mover were replaced for that reason.

**Why it stays.** To read and write the old format would end the drain, and [lose the files](programs-of-0-4-move-without-their-files.md). A source of 0.4 has no record of which those are, so no later target can tell a harmless move.
Sending a program without files to 0.4 would need the old mover beside the new, with all the state that it dropped. That was not built.

**What was done.** The target says why it refuses, and what to do. The manual's steps no longer wait for such a drain, since programs outlive their agent's restart.

**The wait is not silent.** A drain of a host of 0.4 was watched for 2 minutes. From the first look, at 5 s, `perch drains get` gave the cause and the remedy, and at the end `perch status` asked for attention to it.

**Tests.** `drain-in-mid-upgrade-moves-no-program` and `going-back-orphans-a-moved-program` fail. With 0.5 as the old release both hold, in `holds-mid-upgrade-from-0-5`.
