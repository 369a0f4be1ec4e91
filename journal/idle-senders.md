# Correcting idle senders

## The problem

With hints alone, the [baseline](baseline.md)'s median idle stream stalled for 200.5 ms and a drain caused 5,400
retransmissions. A sender that has not spoken since the move loses its first packet to a host that is off. When old
hosts die at the commit, busy streams lose the packets in flight too.

## What was built

- **Hints alone**: the tag `baseline`.
- **Confirmed packets**, commit `848dcee`, removed in `6a2ddc6`. A sender keeps a copy of each packet to a host that it
  has not heard from in the last millisecond, and asks that host to answer with anything at all. After 5 ms without an
  answer the copy goes through a router. Routers send nothing, and the cost does not grow with the fleet, which makes
  it the strongest rival.
- **Bulletins with twins**, from commit `821f2c9`: routers tell every host when a move begins and ends, senders send to
  both of its hosts meanwhile, and the commit waits for the announcement.

Not built: subscriptions for each entry (200 million of them, lost with a router); one withdrawal for each drained
locator (every idle entry then misses at once, and nothing covers a host that dies at the commit); replaying kept
packets when the commit is announced (the stall is then the time to the next bulletin); and a relay in each rack (a
rack's relay is a host, which can die or be drained).

## Figures

`rack-drain.yaml` and `rack-drain-10k.yaml` on a 32-core machine, three seeds each; ranges are over the runs. The
960-host runs of the two designs alternated. Stalls are p99, in ms.

| 960 hosts | hints alone | confirmed packets | bulletins |
|---|---|---|---|
| idle streams | 203 to 208 | 5.8 to 6.1 | 0.6 to 0.7 |
| worst group | 203 to 208 | 8.4 to 14.7 | 5.3 to 21.4 |
| longest stall | 205 to 216 | 71 to 210 | 12 to 21 |
| retransmissions | 5,345 to 5,445 | 62 to 73 | 0 |
| the same, old hosts dying at the commit | 5,896 to 6,254 | 75 to 92 | 0 |
| drained in | 2.4 s | 2.4 to 2.5 s | 1.5 s |
| packets through a router | 2,900 to 3,100 | 7,100 to 7,700 | 2,800 to 3,000 |
| control bytes a second for each host | 2,040 | 3,980 | 5,310 |
| the same with no moves | not run | 2,160 | 540 |
| CPU seconds, hosts / routers | 174 to 194 / 7 to 8 | 206 to 241 / 7 to 9 | 191 to 193 / 9 |
| largest host process | 22 to 24 MiB | 22 to 23 MiB | 22 MiB |

The bulletin column has two runs. During the third, the machine's own host withheld 818 CPU seconds and streams stalled
for seconds; that run led to [overload](overload.md). The worst group is `rapid`, whose 20 streams make its p99 the
maximum; [the third release's figures](third-release-figures.md) pools ten seeds.

| 10,000 hosts | hints alone | confirmed packets | bulletins, first | bulletins, now |
|---|---|---|---|---|
| idle streams | 204 to 207 | 6.3 | 0.8 to 0.9 | 0.6 to 1.0 |
| worst group | 204 to 207 | 6.3 to 10.4 | 1,257 to 1,490 | 6.8 to 14.2 |
| longest stall | 209 to 218 | 7 to 171 | 1,723 to 2,022 | 13 to 24 |
| retransmissions | 4,681 to 4,960 | 52 to 63 | 1,987 to 2,567 | 0 |
| drained in | 2.1 to 2.4 s | 2.4 s | 4.0 to 4.3 s | 5.4 s |
| routers' bytes out | 8 to 11 MB | 11 to 12 MB | 930 to 1,140 MB | 680 to 690 MB |
| CPU seconds, hosts / routers | 182 to 202 / 15 to 17 | 207 to 213 / 16 to 17 | 226 to 239 / 33 | 219 to 229 / 35 to 37 |
| largest host process, 25 hosts | 36 to 37 MiB | 36 to 37 MiB | 39 MiB | 39 to 40 MiB |

## What went wrong on the way

**Bulletins starved the routers' feed.** At 10,000 hosts the first version was far worse than no bulletins, and one run
broke the 2 s promise. Commits took 800 ms, the sum of the store's two waits for routers, so routers were lagging. A
step of a lap was due 1 ms after the last one began, and took about that long, so steps ran back to back and the feed
got one message in between two. A lagging router holds packets and gives up its hosts, which loaded the others. Nothing
showed at 960 hosts, where a lap has idle time. The publisher now times each step and rests for half as long, and the
drain's pace above 300 hosts for each router was halved. The two went in together.

**Fewer wake-ups did not help.** Laps of 60 ms with 5 hosts a step saved 5% of the hosts' CPU, and raised the worst
group from 5.8 and 3.9 ms to 11.8 and 15.9 ms on the same two seeds. The cause was not found. Turning the garbage collector off
changed nothing (4.4 ms), so it was left alone.

## Choice

Bulletins. They are the only design that loses no packet, and an idle stream cannot tell that its peer moved. Confirmed
packets always charge it the 5 ms timer, still lost about 70 packets a drain, and tax every message for ever.

The rival wins on cost in a large fleet: its routers send a sixtieth of the bytes, its drains do not slow down as the
fleet grows, and its moves commit without waiting for a lap. Bulletins cost moves × hosts. [Subscriptions](subscriptions.md)
later removed that cost.

## The other choices

**A router that dies.** Leaving it after 100 ms of silence costs each of its hosts one packet, whenever it next misses:
240 hosts in `failover.yaml`, more than the 1% that a p99 allows. Noticing missing bulletins is no faster than a lap's
timeout. So a miss is sent again through a second router after 5 ms (`b3965d2`). Only that was built; with it
`failover.yaml` has 2 to 6 retransmissions.

**A hot task's peers.** Carrying their cache entries with the task was not built, because nothing was left to gain. The
target learns each peer from the packets that it holds or delivers, and in `hot-task.yaml` no packet crossed a router.
