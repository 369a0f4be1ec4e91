# One TCP stream through a namespace

The aim was to beat wireguard-go, and the goal twice its speed. It is beaten by 1.5 times with CUBIC and by 1.05 to
1.3 times with BBR. The goal is missed. Every run shared the machine with other jobs, and one build's runs differ by
up to a factor of two, so the small differences below mean nothing.

## Where the time goes

The first version used wireguard-go's `tun` package, with UDP segmentation and coalescing, and one goroutine in each
direction. Its `conn` package binds every address of a port, which a locator cannot share, so the socket is our own.
From `perf`, at 3.5 Gbit/s, in nanoseconds for each packet:

| Sender | | Receiver | |
|---|---|---|---|
| Read, split and checksum | 620 | Receive | 320 |
| Seal | 640 | Open | 630 |
| Send | 730 | Verify and join | 340 |
| | | Write, with the kernel's TCP | 1,030 |

The receiving goroutine was saturated.

## Stages

Gbit/s, three alternating runs of 2 s:

| | CUBIC | BBR | |
|---|---|---|---|
| One goroutine each way | 4.5, 4.5, 3.6 | 2.4, 2.7, 2.8 | |
| Large batches sent and written by a second goroutine | 6.2, 3.3, 7.3 | 2.2, 4.3, 3.4 | Kept |
| And a third between reading and sealing | 7.0, 4.8, 7.4 | 2.2, 4.9, 2.3 | Up to 5 MB of buffers for each task, for no clear gain |

A batch of under 16 packets is still handled by the goroutine that has it, and hosts without namespaces use neither
the stages nor the offloads.

- With queues 4 batches deep, no stage was over two thirds busy and little was gained. The likely cause is that a
  queue emptied before its producer had woken. They are now 32 deep, and wake the producer at half.
- Giving every received packet room to become the head of a joined one put each on its own page, and the first
  touch of each showed in the profile. Only the first of a run has that room now. This went in with the deeper
  queues, and was not measured alone.
- Spinning for 100 to 150 µs before sleeping gained nothing: 4.4, 2.8, 2.7 against 5.2, 4.0, 2.7 with CUBIC.

## Against wireguard-go

Two sittings, of three alternating runs of 5 s. The second is in the docs.

| | CUBIC: Perch | wireguard-go | BBR: Perch | wireguard-go |
|---|---|---|---|---|
| First | 4.0, 3.3, 5.6 | 2.3, 2.5, 2.7 | 4.6, 4.6, 4.5 | 3.7, 3.6, 3.7 |
| Second | 5.9, 6.0, 6.1 | 4.1, 4.1, 3.9 | 4.7, 4.0, 3.9 | 4.0, 3.9, 3.0 |

## Not built

The library computes a checksum for each segment and verifies it again, though the seal already covers the bytes.
Our own splitting and joining would drop both, and a copy at each end. Past that, sealing must leave the agent's
lock and use several cores, as wireguard-go's does.
