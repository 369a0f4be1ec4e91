# A replica of 0.6's first build diverged beside a later one

**Found by** an independent test of the store's fixes.

**How it showed.** While a cluster of aa3f1ed0 was rolled to a later build, a machine changed over. The replica that had yet to follow diverged and exited.

**Cause.** Those fixes added rules within cluster version 0.6. The first build reads the mark of an amended command, and applies its old rule.

**Fix.** Later builds put uptimes in every Raft message. While a member's last message had none, the leader amends only what the first build does, and refuses the new operations for the time being.

**Test.** `change-over-diverges-a-replica-of-the-last-build`, with `EARLIER` naming a binary of aa3f1ed0. It went when no build could run beside that one any more.

**Cost.** Those fixes wait for the last replica. This is no cluster version: a replica of the first build that the present leader has never heard must be upgraded before it returns,
and routers of that build stop following at a `checkpoint_ended` event. Release 0.5 is not affected.
