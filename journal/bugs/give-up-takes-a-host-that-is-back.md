# `--give-up-silent` did not ask again

**Found by** an independent test of the operator's tools.

**How it showed.** Hosts that had been silent came back, and were ready. `store reconcile --give-up-silent` destroyed their tasks all the same.

**Cause.** Tries were counted from the start of the census, so the order took effect at once, up to 800 ms after the last question. Hosts that a census had
gone on without were switched off with no question at all. The script `give-up-takes-a-host-that-is-back` had come to pass only because those are asked every 200 ms.

**Fix.** The order starts the count afresh. A node is given up only if it stays silent for 3 s after it, and any answer takes a host off that list.

**Test.** `TestOnlyANodeThatStaysSilentAfterTheOrderIsGivenUp`, for both kinds of host.

**Cost.** Giving up takes 3 s.
