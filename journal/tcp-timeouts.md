# TCP's timeouts in a task's namespace

## The problem

An agent resends for a sleeping socket only what it has a copy of. It has none of a SYN that was sent while it was down, so a `connect` waited for Linux's next try:
11 s after its first, for an outage of 7.3 s. And after a pause of 6 s, which sockets measure as a round trip, a restart stalled them for several times that.

## Options

| Setting | `connect-outwaits-its-agent` | `tcp-sleeps-after-a-pause-and-a-restart` | `shrunk-window-outwaits-its-agent` |
|---|---|---|---|
| `tcp_rto_max_ms=1000`, with every count of tries raised | holds | holds | **the connection ends, and its data is lost** |
| `tcp_syn_linear_timeouts=60` | holds | fails | holds |

The first is the commit "Cap TCP's timeout at a second in tasks' namespaces". We expected 255 tries to give it four minutes, and feared only for closed sockets, which `tcp_orphan_retries` mends.
But a sender whose peer has shut its window on data in flight counts no tries: `tcp_rtx_probe0_timed_out` gives up after twice the longest timeout.
That is 240 s by default, and was now 2 s. Any receiver that is short of memory shuts its window so, and an agent's restart or a long freeze would then end the connection.

A stall is better than that loss, so only SYNs are hastened. The stall after a pause and a restart stays.
