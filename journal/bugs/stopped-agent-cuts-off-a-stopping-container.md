# An agent that is told to end cuts off a container that is stopping

**Found by** an independent test of the latest fixes. It is older than those, and open. `stopped-agent-cuts-off-a-stopping-container` shows it.

**How it shows.** The source's agent gets SIGTERM in a cold move's stop of 9 s. Its restart takes 9.4 s, and what the container sends meanwhile never arrives.

**Cause.** Not traced. The agent seems to stop forwarding at once, and then to wait for its step, which sees the stop to its end.

[The fix for a killed agent](restarted-agent-cuts-off-a-stopping-container.md) does not help, and no other was tried. The step could leave the stop to the next agent, but one of 0.5 would not finish it.
