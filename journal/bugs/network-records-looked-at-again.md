# Records of the network's that were looked at again

A reading of the project's records listed these as possibly open.

| Record | What was done | Result |
|---|---|---|
| guarantees-cite-unlisted-router-issues | Read against [the fix](cut-off-router-names-no-host.md), whose tests pass. | The page was stale, and is corrected. |
| two-simulated-stalls-are-not-cured | Both biased seeds were run. | The longest waits were 15 and 320 ms. A seed's course changes with the code, so that proves no cure. Since then only the echo of a recent number shows that a way works, and a host doubts a place once its task has heard from a later epoch. |
| outsiders-message-never-arrived | Not seen again. | [A gateway's repairs could be dropped unseen](tcp-beyond-a-gateway-sleeps.md), which is fixed. Whether that was the cause is unknown, since no packets were captured. |
| message-never-arrived-under-criu | Nothing is left to examine. | The run was cut short after 12 s, when TCP could [sleep for 48 s](tcp-sleeps-after-a-long-freeze.md) after a freeze. Nothing shows a loss. |
| datagram-leaves-a-gateway-twice | Read against the manual. | A gateway that stalls between sending a datagram and echoing it looks like one that stalled before both. So [a host must risk a repeat or a loss](short-pause-repeats-datagrams.md), and the manual promises no more. |
| large-messages-still-pass-the-budget | Read against the manual. | Past the budget a sender is told to wait after one message, since [refusing it would lose replies](../stream-outcomes.md). Room is lent for large messages so that dead senders cannot stall live ones. |
| flood-slows-another-tenant | Read against the manual. | The 10% is [an aim](../floods.md). What is promised is a flood's rate, and `flood-of-large-datagrams-delivers-none` measured the 50 Mbit/s. |
