# A lagging follower's word started a copy that had been given up

**Found by** a reading of [the fix that it got past](given-up-source-of-a-cold-move-starts-its-copy.md), and then run.

**How it showed.** A source's agent died in a cold move's stop. Its host was stated to be off, and the task was started elsewhere. One follower kept its leader's heartbeats, but got no entries.
The agent came back, heard from that follower that it was still listed, and started the old copy beside the new one, on the same storage.

**Cause.** A fence is right however old the state behind it is, so any replica may give one. `Listed` is right only if the state is current, and the agent took that from any replica too.

**Fix.** The agent's `Hello` has a nonce. Only the leader repeats it, after a read that a majority has confirmed. The task starts only on such an answer.

**Not chosen.** `Listed` from a majority needs no new field, but followers apply a commit some time after the leader has confirmed it.

**Cost.** Eight bytes in that question and its answer, and one round of heartbeats. A replica of 0.7 knows no nonce, and is believed as before. Replicas are upgraded before hosts, so only an upgrade out of order meets that.

**Tests.** `lagging-follower-starts-a-given-up-copy`, `TestAFollowersWordStartsNoStoppedTask` and `TestOnlyALeaderWithAMajorityVouchesForAVerdict`.
