# A caller's agent that was short of CPU collapsed

**Found by** an independent drain of a whole rack, and then traced on one machine. The script is `starved-client-stays-collapsed`.

**How it showed.** A container called 1,100 others at 70% of its agent's capacity, and the agent lost half its CPU for 10 s. It answered a third to a half of what
that CPU could, and requests waited for 12 to 24 s, where a perfect queue gives 2.9 s. Three of four full-size drains broke the promise of 2 s in this way.

**Cause.** A lane that was behind queued all incoming TCP data as new work, which for a caller is its replies. Nothing held its requests back, and each had a send of its own.
Servers timed out, so each request drew a lone receipt and a lone acknowledgement too. The socket overflowed, and TCP learnt timeouts of 11 to 20 s.

**Fix.** A lane that is 50 ms behind keeps its tasks' small segments in an outlet, and reads its input first. In the outlet and the intake, peers take turns,
and a turn's segments are joined and share one send. The script's longest delay is now under 1 s. [The design](../outlet.md) has the numbers.

**Wrong guesses.** Peers' retries were blamed first, and were a small part. Priority for replies, a window, backoff and a larger socket all failed.
An outlet alone made a starved server worse.

**Cost.** A lane that is over 50 ms behind copies each small segment, and holds up to 16 MiB more. With one peer, that took about an eighth off its rate.
A freeze on such a lane first sends what waits.

**Tests.** `TestAStarvedHostDoesNotCollapse`, which waits for up to 7 s without the fix, `internal/agent/outlet_test.go`, and `TestJoinTCP`.
