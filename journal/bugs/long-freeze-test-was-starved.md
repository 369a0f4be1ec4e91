# A test of long freezes measured the machine's spare CPU

**Found by** a run of the tests on an overloaded machine: `TestField01ConnectionsResumeAfterLongFreezes` took 2.35 s, and allows 2.

**Cause.** Its 2 s include the echo of a whole window of 2 MB, and its processes had no more priority than other programs. A copy of the test traced each connection, on two cores:

| Beside | Moves | First bytes after the commit | Longest silence | The 2 MB were back after |
|---|---|---|---|---|
| Nothing | 4 | 11 ms at most | 28 ms | 0.12 to 0.28 s |
| 8 busy loops | 16 | 85 ms | 226 ms | 0.19 to 0.91 s |
| 30 busy loops | 8 | 51 ms | 122 ms | 0.45 to 2.5 s, and twice over 2 |
| 30, with the test at nice -20 | 8 | 13 ms | 18 ms | 0.06 to 0.32 s |

In the slow runs no connection waited for a timer of seconds. Bytes came back steadily, at about 1 MB a second, with round trips of 30 to 145 ms.

**Fix.** The test runs at nice -20, as the packaged units do, since the bound is promised only with spare CPU. Its limit, its traffic and its freezes are unchanged.

**A guess that failed.** That the [fix for long freezes](tcp-sleeps-after-a-long-freeze.md), which makes a sender resend its window, had left a stall. That recovery was over within 0.6 s.

**Not chosen.** Timing only the first byte would pass a connection that then crawls.
