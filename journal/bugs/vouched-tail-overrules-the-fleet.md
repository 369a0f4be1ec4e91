# After a vouch, an entry that never committed overruled later history

**Found by** an independent test of restores and vouches.

**How it showed.** The replica that was vouched for had died as leader, with an entry that no other had. The others went on, and were lost later.

- The entry was a `host off`. A task that had since moved away was destroyed.
- It was a creation. Its caller asked again, and got the address of another caller's program.
- It put the log's revision above the routers'. The census set their accounts aside, fenced a newer host and revived a deleted task. With only one write in flight,
  it stopped at "no router knows" with everything up.

**Cause.** The founder applies its whole log, and the census took the result for a prefix of the lost history.

**Fix.** The founder marks the state at its commit index before it applies the rest, and the rewound state keeps a router's account of that point. The census judges
routers, hosts and running copies by it. The later entries raise the counters, and decide only about tasks that no host runs. Their outcomes become "unknown".

**Tests.** `TestAnEntryThatNeverCommittedOverrulesNobodyAfterAVouch`, `TestWhatAVouchedLogMayHaveConfirmedIsKept` and `TestAVouchedLogThatIsAheadOfTheRoutersIsNotBlind`. The simulation's `TestOperations` vouches for a leader that was cut off with such
entries, and fails without the mark. The scripts are
`vouch-revives-a-dead-host-off`, `vouch-gives-one-address-to-two-callers`, `vouched-tail-outranks-the-routers` and `vouch-stops-at-a-blind-census`.

**Cost.** The saved commit index lags, so the last few writes before a vouch answer "unknown" when repeated, though they were confirmed. A creation that never
committed may leave lost tasks to delete.

**Not built.** Dropping the entries past the commit index is simpler. But most of them did commit, and the vouched disk may be their only record.
