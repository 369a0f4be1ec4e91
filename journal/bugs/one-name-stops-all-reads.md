# One name that had not spread stopped every read of a named task

**Found by** an independent test of the [fix for DNS](dns-gives-the-previous-holder.md), which had brought it in.

**How it showed.** A follower and one router of two died while named tasks were being created. Until one was back, reads of tasks that had been named long before failed, and so did watches and a container's DEL.
With the router dead and the follower only cut off from the other replicas, one naming that should have been refused did the same.

**Cause.** Every read that showed any name waited for the last name given. A naming was admitted on what the replicas had applied by a router's report, which a replica that has lost the leader satisfies for ever.

**Fix.** A read looks up, in the feed's log, which names have yet to spread, and waits only if it shows one of those. "No such name" waits only for a change that may have freed one, and a watch only for the namings that it
passes. Replicas count towards admission only while the leader hears them all.

**Tests.** `TestANameThatHasNotSpreadHoldsUpNoOther`, `TestNoNameIsGivenOnTheWordOfAReplicaThatHasLostTheLeader`, and the older name in `TestReadsAndWatchesDoNotShowANameThatTheRoutersLack`.

**Cost.** While a name has yet to spread, each read of tasks scans the changes between it and the last that has.

The client called that failure "no majority", as it does any unavailable answer without a reason. The store now gives it as overloaded.

**Left.** A page of a listing, or a watch, that has such a name still fails until a node returns or the router is removed. Leaving the name out would mislead a mirror for good. If the feed's log turns over in the outage, the
store no longer knows which names they are, and all wait again.

The store cannot tell a dead router and replica from a pair that is cut off and giving the previous holder. Two cures were worked out on paper, and not built:

- Taking the name back fails, since the pair may have it after all.
- The leader could warn every replica before a naming, and a warned replica would break no tie. While names are being given, DNS would then fail with one router and one replica left, which is the case that the tie-break is for.

No design keeps both promises here. To the pair, a store that died just before the naming looks the same as one that is cut off and went on. If they answer for that name, as DNS without a majority requires,
the store cannot show its new holder. A warning committed before each naming would free every read, but a store that died between the two would leave that name failing in DNS, where a failed listing harms no traffic.
