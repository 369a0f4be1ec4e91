# Short stalls of a link restarted a copy for ever

**Found by** an independent test of the system's limits.

**How it showed.** A target's link passed nothing for 0.7 s in every 6. A copy that needs 9 s was thrown away seven times in 45 s: `short-stalls-restart-a-copy-for-ever`.

**Cause.** A source gave a silent target 500 ms, which suits a frozen task, while the task still ran too.

**Fix.** Before the freeze it waits for as long as the copy has taken, between 500 ms and 10 s. So the wait never costs more than the abort would throw away. The script's drain takes 10.6 s, with no abort.

**Not chosen.** A fixed wait of some seconds. Most moves take milliseconds, and each that is sent to a dead host would hold its drain up for that long.

**A second bug,** which the fix's test found. A source says once that its rounds have converged, and repeated that only while its stream was idle. If that one datagram was lost while a task kept writing, the target never gave a turn, and the rounds went on for ever.
The source now repeats it every 100 ms while the target says "later".

**Cost.** A target that dies late in a long copy is noticed up to 10 s later. The task runs meanwhile.

**Tests.** The script, `TestASourceOutwaitsASilenceThatIsShorterThanItsCopy` and `TestALostWishForATurnIsRepeatedWhileTheRoundsGoOn`.
