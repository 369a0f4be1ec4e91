# How the benchmark makes its faults

The scenarios need silent deaths, cuts and delays on real packets, without root, for 40,000 hosts, and with a harness
that adds well under a millisecond to what it measures.

## Faults in shared memory

| option | verdict |
|---|---|
| Network namespaces, netem and nftables | Not built. They need root, and cannot cut one host of a shared process from another. |
| A relay that all packets cross | Not built. It doubles the wake-ups for each packet, which turned out to be the main cost (see [the whole fleet](whole-fleet.md)). |
| A message to each process at each fault | Not built. It wakes 960 processes at the very moment being measured, and they hear at different times. |
| A board that every process maps, read at each send | Chosen. On a sound network it costs a few loads for each batch. |

TCP was the hard part. The kernel closes a killed process's sockets, so its peers would learn of a leader's death at
once, and failover would look far better than after a power cut. The wrapper hides the FIN or RST if the board says
that the peer's life has ended, and gives a reset only when a retransmission would reach its next life.

Delayed datagrams wait at the receiver. At the sender they would die with it, and a late hint from a host that has
since been killed is the case that `double-move.yaml` is there for.

## One path for one machine and many

A run on one machine drives it through the same typed calls as a worker, over a pipe. The code for several machines is
therefore run by every test. Clock offsets were checked with three workers in network namespaces on a bridge, each in a
time namespace set 2,000, 3,000 and 4,000 s ahead. For the first two, the offsets came out within 16 µs of the truth in
both runs, and the bound reported for any two workers was 0.18 ms.

## Bugs

| bug | how it was found |
|---|---|
| A move off a draining host was recorded twice, by its caller and from the drain's events. It read as two moves committed at one version. | `quorum-loss.yaml` failed with 22 false `commit_lost`. |
| The harness hears that a drain's move has started only once its begin has committed, which can be after the freeze. A short stall could have ended before its move "started". | Reading the definition of a stall against the drain's events. The judge now takes the earlier of the two. |
| Uncordoning a reused host would have aborted the rest of its drain. | Reading the store's contract against `then: reuse`. An emptied host now just leaves the drain. |
