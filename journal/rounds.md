# Rounds and busy services

**Problem.** A worker serves heavy traffic in rounds of 1 ms, and stops if that slows the traffic down. Yet with 16 clients, real servers got a third to a half of VXLAN's rate while cores idled, and now and then a twentieth.

| Defect | Cure |
|---|---|
| Each host measured its rate while the other's rounds had lowered it, so neither saw a cost in its own | Every 2 s, a few rounds are five times as long. Traffic that waits for answers then slows, whatever the peer does. |
| A rate that was measured as traffic began excused rounds for 500 ms. One host expected 8,800 packets a second, passed 29,000, and could have passed 58,000. | Rounds that beat the rate by half measure it again. |
| Rounds that were stretched for want of a core had no trial | For namespaces they are under the same one, and stretch by 2 ms at most. |
| A worker sent only once it had read everything, so hosts and tasks took turns | It sends after eight reads of TCP. A prototype did so for UDP too, and cost a flood up to 38%. |

A prototype cured the first by having all hosts measure in the same slot of the wall clock. It lost because clocks may disagree. In `pace_pair_test.go`, the worst of ten closed loops keeps this share of its rate:

| Test rounds, as a multiple | None | 3 | 5 |
|---|---|---|---|
| Three seeds | 68 to 69% | 70 to 74% | 98% |

## On real servers

`rig.py SYSTEM services`, in thousands a second. Each is the median of four runs that ran at once, on four cores each of an idle machine. This build tested at three times the length, and lacked the second cure.

| | VXLAN | wireguard-go | 0.4 | New | Without short turns | Without the test |
|---|---|---|---|---|---|---|
| pgbench, 16 clients | 22.3 | 10.4 | 15.1 | 14.6 | 15.4 | 15.3 |
| nginx, 600 bytes | 40.9 | 14.4 | 20.8 | 25.1 | 26.2 | 26.9 |
| A connection for each request | 14.9 | 4.1 | 5.4 | 5.4 | 5.5 | 6.5 |
| A UDP flood | 82 | 67 | 335 | 340 | | |

So neither cure showed a gain by itself there, where runs differ by a tenth, and short turns took up to a quarter more CPU. We had expected 1.2 to 1.4 times, as their prototype gave on another processor. On three busy cores of that one, they
won six of nine pairs, and all three for new connections, so they stay. The test stays for the runs that collapse, which four medians do not show.
