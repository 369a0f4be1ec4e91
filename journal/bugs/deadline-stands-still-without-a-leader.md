# A drain's deadline stood still while the store had no leader

**Found by** an independent test of the operator's tools, after the release.

**How it showed.** The store lacked a majority for 10 s of a drain with `--deadline 20s`. The host was empty after 26 s.

**Cause.** The deadline is read off the log's clock, to which only a leader adds time.

**Fix.** A new leader's first entry takes the outage off each open deadline, with an ordinary `UpdateDrain`. The host is now empty after 14.6 s.
A replica that saw the log stop times the outage by its own clock. One that has restarted since compares its clock with the last entry's time, and believes at most 30 s of that.

| Tried or considered | Why not |
|---|---|
| A deadline by the wall clock | Clocks may disagree. A leader whose clock is ahead would restart every task at once. |
| Add the outage to the log's clock | Outcomes would expire while no caller could ask for them. |
| Time it from the last change of the log's clock | A leader's first entry adds no time, so the test's second leader counted the outage again. And an election commits entries from before the outage. |

**Still open.** A leader that restarted during an outage counts at most 30 s of the part that it missed, and none if its log has no entry after its snapshot. The drain is then late, and loses nothing.

**Tests.** `TestADeadlineRunsOnWithoutALeader`, and the script `deadline-stands-still-without-a-leader`.

**Cost.** A drain's age still leaves outages out, so its `deadline_ms` shrinks. A restarted leader whose clock is ahead can bring cold moves forward by up to 30 s. No format changes.
