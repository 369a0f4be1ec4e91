# Telling only the hosts that care

Unless marked, figures are from `go run . spread` in `benchmarks/` on an otherwise idle 32-vCPU EPYC virtual machine,
one run each: 3,000 moves in bursts of 100, timed to the last host that has the task cached.

## The problem

Every host was sent every move. At 40,000 hosts a move matters to one host in 400, yet the run used every core and had a
p99 of 1,447 ms. The whole fleet fitted one machine only with laps of a second.

A profile at 1,000 hosts, where one host in ten cares, put a quarter of the hosts' time in applying news, most of that in
lookups in a cache that had gone cold. Cheaper lookups would leave the wake-ups, and those grow
with moves × hosts.

## Options

| | |
|---|---|
| **A filter of each cache, at its router** | Built. The only one that makes a move's cost independent of the fleet's size. |
| Hosts read bulletins only before they send | Not built. It saves the wake-up, but every datagram is still sent, opened and looked up, and each packet pays a system call. It would also blur when a host has a change. |
| Filters for a fast lane, and everything in a slow lap | Not built. The slow lap still costs moves × hosts in bytes and lookups. |
| Hosts send their filters | Not built. Sending identifiers keeps the filter out of the wire format, and makes a listing and an addition one message. With versions, the answer can also repair what the host missed. |
| Commit at once, and delay only the caller's answer | Not built. It would halve the datagrams, but a watcher could then see a commit while senders still depend on the source. |

[Earlier](idle-senders.md), subscriptions were ruled out as 200 million entries that are lost with a router. Both
objections went once a host without a filter simply gets everything: the state is 12 KiB a host, and losing it costs
only the old price for a while.

A filter of 8 KiB would match 0.19% of other tasks, beside the 0.25% that are wanted, so nearly half of the datagrams
would be wasted. At 12 KiB it is 0.016%.

| p99, CPU | 1,000 hosts | 10,000 | 40,000 |
|---|---|---|---|
| Everything to everyone, `f62c4bc` | 60 ms, 15.5 s | 211 ms, 45 s | 1,447 ms, 94 s |
| Subscriptions, as first written | 59 and 73 ms, 24 s | 122 ms, 63 s | 135 ms, 72 s |

[The comparison with etcd](third-release-beside-etcd.md) has the final figures, which include a cheaper store and the changes below.

## What went wrong on the way

**Sending at once cost more at 1,000 hosts.** There every host wants part of every burst. A timeline of one router showed
the 100 begins arriving in several batches over 6 to 12 ms. The first, of 4 to 13 moves, already woke most hosts, and each
later one woke them again. Waiting 4 ms before a long queue goes out took the CPU from 13.9 to 12.3 s, and did not raise
the latency.

**A quarter of the hosts' CPU was the benchmark's.** It read the clock with a system call for each change that a host
heard, which woke Go's monitor thread. Both systems' hosts now use the cheap clock, so CPU figures from before are higher.

**One pace could not serve both bursts and drains.** In `rack-drain.yaml`, the worst group's p99 was 10.6 and 12.1 ms with
laps of 20 ms, and 3.4 and 3.7 ms with 40 ms. But with 40 ms, and two laps saved up, the bursts' median doubled to 92 ms. Refilling the
allowance faster while the queue was empty had two stable states: once behind, the queue never emptied, and the median
stayed near 130 ms (busy machine). What tells a drain from a burst is whether news is still coming, so 20 ms without
news now restores the allowance.

The lap became 60 ms, which slows unbroken single moves on their way to the last host: 49 ms before, 123 ms now.
That was accepted because streams follow the begin and the task itself, and wait for neither lap.

**Listings overloaded small routers.** Invitations went out at 160 a second, whatever the router could take, and a host
that was filling its cache sent a Subscribe for each answer. On loopback that passed. On two-core virtual machines the
queue passed the 50 ms retry time, and repeats kept it there: after all routers had restarted, quiet streams had a p99 of
213 ms and 5,860 retransmissions. Now four hosts list at once, retries start at 200 ms, and a host that gains many entries
cancels and waits its turn. The same run then had 9 ms. The price is 32 s for a cold fleet to subscribe.

**A bulletin claimed news that had been left out.** When a subscription ended, the next bulletin began where the last
had stopped, and so covered revisions that the filter had skipped. The simulation, which checks each bulletin against the
log, found it at seed 24. Such a bulletin now shows a gap.

**A receipt answered the wrong agent.** A router repeats an invitation under one ticket, and every agent counted its serials from 1.
In seed 11073879 a lost `Subscribe` was replayed after its agent had restarted. The new agent took the receipt for its own, and so the news
of one cached task was left out, which hints would have had to make up for. Serials now start at random. A new ticket for each invitation
would make a slow host list its cache again, and was not built.

**Filters would have filled within days.** A cache forgets nothing until it is full, and no benchmark runs long enough to
show it. So a router leaves deleted tasks out, a host leaves out idle ones, and a full filter is listed afresh. Only unit
tests cover that.

## Sending from several cores

On loopback a router pays for waking each receiver, about 26 µs a datagram, so a lap of 250 hosts takes 10 ms with its rests.
Commit `af7cc67` sends a burst from four cores, and `5e18ff8` removed it. These runs were of its prototype, which also rested
half as long:

| p50, p99, CPU | one core | four |
|---|---|---|
| 1,000 hosts | 38 ms, 73 ms, 12.5 s | 27 ms, 46 ms, 9.9 s |
| The same, resting an eighth as long as a step took | 33 ms, 46 ms, 12.2 s | |
| 10,000 hosts | 79 ms, 100 ms, 37.5 s | 42 ms, 97 ms, 28.6 s |

The medians gain, but the p99 stays within the one-core range of 42 to 73 ms and far from the target of 14. It would also wake
the first three laps of a drain almost at once. Three pairs of drains on a busy machine could not show whether that hurts, and a
drain matters more, so it was left out.
