# A vacant rack was called uncordoned

**Found by** an independent test of the operator's tools.

**How it showed.** A rack was drained with a reason and its hosts were retired. `perch uncordon --rack` without the reason said "Uncordoned", and new hosts joined cordoned (`vacant-rack-is-called-uncordoned`).

**Cause.** The answer covered only hosts that stay cordoned.

**Fix.** If there are none and the rack stays so, the detail says why, and the command prints it. Outcomes are replicated, so this is an [amended rule](refused-host-off-takes-effect-later.md).

**Test.** `TestAnUncordonSaysWhatKeepsAVacantRackCordoned` fails without the fix. Only the script covers the command's text.

**Cost.** Older builds cannot read such an uncordon. `still_cordoned` counts hosts, and so is still 0.
