# After a freeze of seconds, TCP senders slept for up to 48 s more

**Found by** an independent test of CRIU moves over a path that lost 0.8% of packets.

**How it showed.** Fifty connections uploaded to a server whose moves took 4 to 6 s. In each run, several messages waited 8 to 48 s after the commit. `ss` on the sender showed a timeout of 13 s beside a least round trip of 2 ms.

**Cause.** The agents deliver what they held, and the task acknowledges it. The sender takes that for a round trip as long as the freeze, and sets its timeout to several times that. Its next loss then costs one such timeout, doubled at each try.

**Fix.** Linux measures nothing from an acknowledgement of data that it has sent twice, unless its clock is echoed. So after a freeze of over a second, a connection whose sender has timed out gets only the last repeat of its oldest segment,
and the answer has no timestamps. The sender resends the rest at once, and measures that. It works at the moved end, so clients beyond a gateway gain too.

Two designs were reasoned through and not built. Merging the acknowledgements fails where a packet was lost, since the selective acknowledgement that follows is measured too. They are [now merged up to the first loss](../flaky-tests.md#a-sender-that-paced-itself-by-a-freeze). Giving the sender a fresh echo needs its clock, which only its own agent knows.

**Test.** `TestPeerThatTimedOutMeasuresNoRoundTripAcrossTheFreeze`. The tester's script went from a worst wait of 14.8 s to under 0.4 s in three runs of three.

**Cost.** A freeze of over a second lasts up to 100 ms longer, so that the held packets are there to be looked at. Those connections resend their window, and start slowly.
On four cores shared with twelve busy loops, a window of 2 MB took a median of 570 ms to come back after the commit, against 370 ms without the fix, and 1.2 s at worst either way.
`TestField01ConnectionsResumeAfterLongFreezes` allows 2 s for that, and failed once, at 2.35 s, on an [overloaded machine](long-freeze-test-was-starved.md).

**The first fix missed aborts** (`tcp-sleeps-after-an-aborted-move`). The old socket lives on, and had acknowledgements queued in its device. Only the first covered data that had been sent twice, so the second was measured.
It also goes on echoing a clock from before the freeze until data comes in order, and the hiding ended at the peer's first new packet. Now the device is emptied at such a thaw, the highest acknowledgement goes first, and an old echo
stays hidden (`TestOldSocketShowsItsPeerNoRoundTripAfterAnAbort`). Before, a run had 5 messages wait over 2 s, the worst for 5.1 s, and timeouts of 3 s in `ss`. After, six runs of six passed with no such timeout, and a worst wait of 1.0 s.

Hiding selective acknowledgements too was tried, and one run of three had a wait of 2.1 s. The likely cause is that a sender which takes its timeout for spurious needs them to find its holes.

**Connections without timestamps were not helped** (`tcp-without-timestamps-sleeps`), since the fix went by the sender's clock. Each run had 2 or 3 messages wait over 2 s, the worst for 6.8 and 7.9 s.

| Step | Worst wait in each run, s | Why |
|---|---|---|
| A sender counts as timed out if its oldest segment was held twice. Only the last copy is delivered. | 0.7, 3.4, 7.5 | It measures nothing from the rest that it resends either, so its timeout stays doubled. The loss of its last packet costs that timeout. |
| Its own agent keeps and resends for that connection for 5 s more. | 1.3, 2.4 | A capture showed a connection whose repeats the agent had never noticed: 50 connections share 64 slots. |
| **It does so for all connections without timestamps to that peer.** | 1.4, 0.6, 0.7, 0.3 | |

`TestPeerWithoutTimestampsMeasuresNoRoundTripAcrossTheFreeze` and `TestWhatFollowsAStallIsKept` failed before. Those connections now resend their window after a long freeze, and their agent copies what they send, [now for 15 s](tcp-sleeps-after-a-paused-agent.md).

**What is left.** Data that arrived out of order just before an aborted freeze is still measured, once. A sender beyond a gateway has no agent, so without timestamps it gets only the first step.

**It came back** in an independent rerun, and in three runs of three on a busy machine, with waits of 2.2 to 3.3 s. `ss` showed a sender that had measured the freeze after all, and whose agent was resending for it at a crawl.
Only a whole kept segment, of up to 64 KiB, counted as progress, so ten packets went each half second. Now any acknowledgement counts, and doubles the next resend (`TestResendsGrowWhileTheyAreAcknowledged`).
Four runs of six then held, three at a time on four cores at low priority. The other two had waits of 2.1 and 4.7 s, and `ss` showed no timer of over 2 s in them. A later run at normal priority waited 3.6 s, so it is **not fixed**.
Three more runs all failed, by 2.5 to 3.2 s. Each late sender used BBR, and was resending its window with a `cwnd` of 1, one segment for each delayed acknowledgement.

**Prompt acknowledgements were tried, and dropped.** Linux answers 16 segments at once after a duplicate, so the moved task's agent delivered one in eight twice. In an exact test that cut the delayed
acknowledgements from 44 of 60 to at most 3. The script was played with six moves, two or three runs at a time on four cores of a busy machine:

| Who is prompted | Runs that failed | Worst wait, s |
|---|---|---|
| Nobody | 3 of 6 | 5.0 |
| Peers that timed out in a long freeze | 6 of 9, on a busier machine | 5.1 |
| All peers of a long freeze | 2 of 4 | 3.9 |
| Any peer that is seen to crawl after a move | 4 of 6 | 3.8 |
| The same, with the report of the duplicate hidden | 1 of 6, on a quieter machine | 2.2 |

In the last two the acknowledgements were prompt, but BBR then paced the late senders at 0.1 to 0.6 Mbit/s. So a cure must spare the sender its resending: deliver all that was held, as an abort does, and not only the first segment.

## Captures of the late messages

The script ran three at a time on four cores, which makes a move take up to 11 s. Alone on four cores it held once with each of 0.5 and a7fe5260.

| Build | Runs that failed | Worst wait, s |
|---|---|---|
| 0.5 | 2 of 6 | 2.9 |
| a7fe5260, side by side with that | 3 of 6 | 2.7 |
| a7fe5260, with a capture and `ss` | 1 of 6 | 2.4 |
| No reneging, with both | 1 of 6 | 2.1 |

Those counts do not tell the builds apart. The captures showed two causes.

- **The `cwnd` of 1 followed [reneging](moved-socket-reneges.md),** which is fixed.
- **The other late senders were slow before the freeze.** While the pre-copy took the cores, their round trips were 1 to 3 s, and BBR's estimate fell as low as 0.3 Mbit/s. It takes about 2 s to climb back.
  Acknowledgements came throughout, but a message of 128 KiB ended late. That is **open**, and is a case of [a host that is short of CPU](overload-feeds-itself.md).
