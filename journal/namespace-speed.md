# One TCP stream through a namespace

The aim was to beat wireguard-go, and the goal twice its speed. It is beaten by 1.5 times with CUBIC and by up to
1.15 times with BBR. The goal is missed. Every run shared the machine with other jobs, and one build's runs differ by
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

Two sittings, of three alternating runs of 5 s.

| | CUBIC: Perch | wireguard-go | BBR: Perch | wireguard-go |
|---|---|---|---|---|
| First | 4.0, 3.3, 5.6 | 2.3, 2.5, 2.7 | 4.6, 4.6, 4.5 | 3.7, 3.6, 3.7 |
| Second | 5.9, 6.0, 6.1 | 4.1, 4.1, 3.9 | 4.7, 4.0, 3.9 | 4.0, 3.9, 3.0 |

## Many cores

On a faster machine with 16 cores to spare, the lead was gone: wireguard-go encrypts in parallel, and gained more from them. The
sender's reading goroutine was 90% busy, 60% of that in sealing under the agent's lock. The receiver's was 70% busy, mostly in opening.

So for bulk traffic the codec was split. Under the lock a message is only encoded or decoded. Each large batch is encrypted or
decrypted by a goroutine of its own, and the batches go on in their first order. Gbit/s, in alternating runs:

| | CUBIC | BBR | CUBIC on 4 cores | On 2 |
|---|---|---|---|---|
| wireguard-go | 9.1 to 9.9 | 8.5 to 9.9 | 5.4 to 7.5 | 3.4 to 4.1 |
| Under the lock | 10.4 to 10.8 | 7.6 to 8.2 | 7.7, 8.4 | 5.3, 6.4 |
| On many cores; kept | 14.1 to 15.7 | 8.9 to 11.0 | 8.3, 9.2 | 6.5, 6.8 |

The profile then gave a quarter of the reader's time to one store in `pack`, where an address is put together. Comparing
plain integers in its place gave 15.9 and 15.4 against 15.7 and 15.6, and was dropped.

## Not built

The receiver's one writing goroutine is now 85% busy, half of that in the library's joining of segments, which verifies checksums
that the seal already covers. Our own splitting and joining would drop those, and a copy at each end. iperf3 is nearly as busy.

## Against VXLAN and wireguard-go, at 509113f

`benchmarks/overlays/rig.py SYSTEM steady` joined two machine namespaces by a veth pair at MTU 1,500, with eight tasks on each. Every run is given, on
24 cores of a shared AMD EPYC virtual machine, all within 15 minutes. Small packets are UDP from three tasks.

| `SYSTEM` | Round trip, µs | One TCP stream, Gbit/s | Eight | Small packets, thousands a second |
|---|---|---|---|---|
| `perch`, at 509113f | 109, 107, 107 | 9.1, 8.7, 9.3 | 36, 36, 38 | 1,110, 1,030, 1,110 |
| `flood`: kernel VXLAN, which does not encrypt | 93, 102, 108 | 14, 17, 12 | 96, 96, 99 | 240, 240, 250 |
| `wireguard`: wireguard-go b3bc704 | 470, 450, 440 | 5.8, 5.7, 5.7 | 4.6, 4.3, 4.4 | 81, 79, 79 |

One task's packets use up to two cores of its host each way, so several tasks go faster than one. The round trip is that of a busy exchange. After a
millisecond of silence it was about 355 µs, against VXLAN's 155.
