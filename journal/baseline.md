# The baseline

The tag `baseline` is commit `7d67746e746119ddae9dcaa1173637c721cd6921`: the whole system, with hints as the only way
that caches are corrected. Later versions are measured against it.

## Reports

`perch bench scenarios/NAME.yaml --seed N`, on an otherwise idle 32-core AMD EPYC virtual machine. All twelve runs
exited 0 with every violation at zero. Stalls are each group's p99 in ms.

| `rack-drain` | both-ends | idle | inbound | new | outbound | rapid | longest stall | retransmitted | drained in |
|---|---|---|---|---|---|---|---|---|---|
| seed 301 | 200.4 | 208.2 | 160.2 | 200.6 | 4.3 | 5.4 | 215.9 | 5,445 | 2.43 s |
| seed 302 | 147.5 | 202.8 | 200.4 | 200.5 | 2.1 | 12.5 | 205.4 | 5,419 | 2.42 s |
| seed 303 | 3.3 | 202.8 | 5.2 | 200.6 | 1.7 | 2.5 | 205.9 | 5,345 | 2.41 s |

| `rack-crash` | both-ends | idle | inbound | new | outbound | rapid | longest stall | retransmitted | drained in |
|---|---|---|---|---|---|---|---|---|---|
| seed 301 | 200.9 | 203.6 | 200.9 | 200.6 | 200.3 | 9.5 | 211.1 | 6,254 | 1.22 s |
| seed 302 | 200.9 | 203.0 | 200.7 | 200.5 | 200.2 | 4.2 | 208.1 | 5,923 | 1.21 s |
| seed 303 | 200.8 | 203.0 | 200.8 | 200.6 | 3.4 | 3.9 | 601.3 | 5,896 | 1.22 s |

| `double-move` | fan-in | fan-out | new | slow | longest stall | retransmitted |
|---|---|---|---|---|---|---|
| seed 301 | 608.4 | 221.1 | 157.1 | 238.0 | 665.0 | 8,159 |
| seed 302 | 647.8 | 604.8 | 145.2 | 612.4 | 1,411.3 | 6,704 |
| seed 303 | 647.4 | 233.4 | 169.7 | 229.2 | 1,411.4 | 8,051 |

| `smoke` | busy | hot | idle | retransmitted | drained in |
|---|---|---|---|---|---|
| seed 301 | 1.1 | 39.8 | 202.3 | 56 | 0.65 s |
| seed 302 | 0.8 | 103.8 | 201.2 | 58 | 0.85 s |
| seed 303 | 59.7 | 75.9 | 201.6 | 57 | 0.69 s |

In `rack-drain` the median commit took 5 to 8 ms, 0.14% of 2.1 million packets crossed a router, and the busiest
router peaked at 2,300 to 3,800 packets a second. The store used 16 to 17 CPU seconds, routers 7 to 8 and hosts 174 to 194.

## What they showed

The median idle stream stalls for 200.5 ms, which is one retransmission timer: its first packet goes to a host that is
off. Busy streams do too, whenever they happen not to send between the commit and the switch-off. The handoff itself,
at about 0.5 ms, hardly shows. So the work to do was [idle senders](idle-senders.md).

Most drained hosts never went quiet for 200 ms, since stale senders kept arriving, and waited out the 1.2 s bound.
