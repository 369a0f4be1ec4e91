# A restored socket took the freeze for its round trip

**Found by** CI: `TestField01ConnectionsResumeAfterLongFreezes` failed once, on a quiet machine.

**How it showed.** After a freeze of 5 s, one connection of four stalled for 15.7 s. A copy of the test with one freeze of 3 s, eight at a time, passed 2 s in 3 moves of 79.

**Cause.** `ss` showed the moved server's socket with a round trip of 1 to 2 s, an open window, nothing in flight, and in some a pace of 9 kbit/s.
Its peer goes on echoing a clock from before the freeze until it sees a newer one, and the agent hides those at first. Linux measures resent data by that echo.
A restored socket has no other sample, so BBR set its pace by that, and slept.

**Fix.** For a second after a long freeze, the agent clears the echo in packets to a socket that has unacknowledged data. Linux then measures only data that it has sent once.

| Build | Moves | Over 300 ms | Over 2 s | Worst |
|---|---|---|---|---|
| Unchanged | 90 | 13 | 5 | 2.5 s |
| Timestamps hidden in the bare acknowledgements that were held, on a busier machine | 74 | 16 | 11 | 12 s |
| **Echoes cleared** | 88 | 0 | 0 | 0.23 s |

The first guess failed because packets that were sent after the freeze carry the old echo too.

**Tests.** `TestNoEchoFromBeforeALongFreezeReachesASocketThatResends`, which fails without the fix. The first test is unchanged.

**Cost.** In that second, a socket cannot tell a needless retransmission by its echo. The fix has had no independent test. It was not tried on `tcp-sleeps-after-a-long-freeze`, where the peer is the one that sleeps.
