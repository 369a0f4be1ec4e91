# `--end-peerings` did nothing on an open store

**Found by** an independent test of [the fix that added the flag](stale-host-revives-an-ended-peering.md).

**How it showed.** A second `perch store reopen` with that flag succeeded, and the peerings stood.

**Cause.** Only a closed store looked at the flag.

**Fix.** An open store that has peerings refuses it, and names `perch tenant unpeer`. A retry of the first request still succeeds, so it costs nothing.

**Test.** `end-peerings-does-nothing-on-an-open-store`.
