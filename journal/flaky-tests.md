# Tests that failed only sometimes

The suite was run over and over on a crowded machine: with the race detector, and on two cores without root. Two of the
three rare failures were faults in the product.

| Test | Cause | Fix |
|---|---|---|
| `TestEveryDatagramWakesTheReader` | A router's reader mutes its epoll item during a backlog, and trusted unmuting to ring for a datagram that came meanwhile. Linux does not if the item is still on the ready list. The datagram waited for the next one. | Read once more after unmuting. `TestDatagramAtTheEndOfABacklogWakesTheReader` fails without that. |
| `TestReaderThatStopsLosesItsPlace` | The feed's write deadline could pass just after a write that succeeded. The call ended, but was not counted as slow. This was reasoned from the failure's counters, and not reproduced. | One timer both counts the call and ends it. |
| `TestRedirectLeavesNoDoubt` | The test was wrong. A redirect slower than 100 ms loses to the client's poll for a new leader. The attempt is then abandoned, so *unknown* is right. Delaying the redirect gave the same failure. | Each order of the two has its own test. |
