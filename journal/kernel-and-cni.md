# What Perch assumes of UDP, TUN and CNI

The code was read against the CNI specification and library (v1.3.1) and the TUN library's source, and what it assumes
of the kernel was tried in network namespaces. Raft and fsync are in [audit](audit.md).

## Dead neighbours fill a socket

`Send` took a full socket to mean a full link, and dropped. But a datagram for an address on the same subnet waits in the
kernel for an ARP reply, and is charged to its socket meanwhile. Each neighbour may hold 208 KiB, and the socket
has 8 MiB, or 416 KiB where `wmem_max` is 208 KiB. So about forty dead machines, or two, can stop a node from sending to anyone.
Loopback has no ARP, so no test on one machine could see it. In a namespace, after 100 datagrams to each of 120 dead
addresses, one to a live address was dropped.

| Option | |
|---|---|
| A larger buffer | Not built. It needs a kernel setting, and only raises the number of dead machines. |
| A lower `unres_qlen_bytes` | Not built. It is a setting for the whole machine, which an operator must know to make. |
| On `EAGAIN`, send the batch from a throwaway socket | Chosen. It costs nothing until the socket is full, and no receiver reads the source port. |

## CNI

Every verb passed its test through `libcni`, and yet the documented configuration could not start a container under Podman 4.3.

| Finding | Found by | Now |
|---|---|---|
| Podman refuses a result in version 1.1.0, which the docs' example asked for. | Podman | The example offers two versions. |
| Podman refuses an interface without a hardware address. | Podman | The result has zeros. |
| ADD failed in a namespace that has IPv6 off for new devices. | Reading, then a test | It is turned on for the one device. |
| After a DEL whose namespace had lost its path, the agent kept the device open, and so the namespace alive and connected. | Reading, then a test | DEL tells the agents, which close it. |
| Under a mistaken configuration, the DEL that follows the failed ADD failed too. | The specification | It succeeds unless there is a `prevResult`. |
| GC would have removed every container of a runtime that uses the key `cni.dev/attachments`. | `libcni` sends both keys | Both are read. |
| CHECK failed once a later plugin had lowered the MTU or moved the route. | The specification | Both pass. |
| CHECK's code 3 told the runtime to skip DEL, for the other plugins too. | The specification | It is an ordinary error. |
| STATUS needed the store even on a machine that never calls it. | The specification | It needs the store only with `scheduler.pem`. |
| Versions 0.3.0 and 0.3.1 were refused. | Reading | Accepted. |

Podman 4.3.1 with runc then carried a TCP connection between two containers through ten moves, and took a named
address with `--ip6`. `ctr run --cni` of containerd 1.6.20 ran a container that reached another task. crun did not start
on that machine's hybrid cgroups, and Kubernetes was not tried.

A reboot takes the plugin's records, and its tasks stayed listed as lost for ever.

| Option | |
|---|---|
| Records on disk | Not built. Hosts may have none, and the store could not check a host's claim to a lost task. |
| Go by the address in `prevResult` | Not built. GC has none, and the task may since have become a scheduler's. |
| Delete such tasks when they are lost | Not built. A scheduler could never restart one. |
| The store keeps an owner with the task's version | Chosen. It takes 24 bytes, and a move, restart or deletion ends it by changing the version. |

## TUN

The correction of a zero UDP checksum also overwrote one that a tunnel had left out on purpose, which made it wrong.
It is now made only if the packet sums to zero.

## What held

These were read. Only the fourth has a test of its own, `TestUDPOptions`.

| Assumption | Why it holds |
|---|---|
| A failed `sendmmsg` concerns only its first datagram. | A later failure returns the count sent, and the next call meets it again. |
| A short `recvmmsg` means that the socket is empty. | An unconnected socket without `IP_RECVERR` is given no ICMP errors to cut a batch short. |
| A run of segments may be refused. | Any error falls back to single datagrams. |
| One read of a device fits 64 buffers. | The device's `gso_max_segs` is 47, and the kernel splits what is longer. |
| The library joins only what the kernel accepts. | A batch has 64 packets at most, and the library checks each checksum before joining. |

## CRIU, repair mode, queues, DNS and keys

A second reading covered the code since 686155f. CRIU 4.2 and the kernel's `tun.c` were read at the source. The other rows were first checked from memory, and then [against sources](#repair-mode-options-dns-and-keys-at-the-source).

| Finding | Now |
|---|---|
| `skip-in-flight` skips every unaccepted connection, but the agent carries only those that passed the device. One over loopback was lost in silence, and so was a closed one's unsent data. | The move aborts. Carrying them would need their handshakes, which nothing sees. |
| CRIU runs in the program's IPC namespace, so it dumps none, and complains only of mapped memory. Queues and semaphores stayed behind. | The supervisor has its own IPC namespace, and an object in it aborts the move. Having CRIU dump one would lengthen every freeze. |
| CRIU drops what a UDP socket has queued, with only a warning. | Left. Aborting would pin every busy UDP server. |
| CRIU checks a file by its size, or its build id if it has one. | Left. Another file of the same size passes. |
| A forwarded answer with too many addresses is cut without the TC bit, which RFC 2181 asks for. | The lookup fails; see below. |

The first needs IPv4's sockets too. A second dump would walk the machine's table twice in the freeze, so the agent uses the older request, which returns both families.
`BenchmarkFreeze` gathered in 1.0, 1.0 and 0.9 ms before, and 1.0, 1.2 and 1.1 ms after, on busy cores. We first told unsent data by the window probe's timer, but that is not yet set while an acknowledgement is delayed.

| Assumption | Why it holds |
|---|---|
| A program's monotonic clock does not jump in a move. | CRIU always dumps the clocks, and restores into a new time namespace. |
| The images are complete at the post-dump hook. | CRIU closes and flushes them before it runs that. |
| A restored socket's options are taken. | Sequence numbers and the MSS are set before `connect`, and repair options after it and before any data. `SO_REUSEADDR` is set again after repair mode. |
| A flow keeps to one of a gateway's queues. | Nearly. It goes by its hash until the gateway writes a reply, and then follows that reply's queue, so its first packets can be reordered. |
| A second process cannot share a node's port. | The first socket binds before it sets `SO_REUSEPORT`. |
| No nonce repeats. | Each sealer has a salted key, counts for each receiver and channel, and changes key before a count can wrap. The secret is random, so HKDF needs no extraction (RFC 5869). |
| Negative answers are right. | They carry the SOA (RFC 2308), a name with others under it exists (RFC 8020), and an unknown EDNS version draws BADVERS (RFC 6891). |

## Repair mode, options, DNS and keys at the source

A third reading opened these:

- Linux's `net/ipv4/tcp.c` at 0003041e, which is older than the 5.15 that a mover needs: the code that sets and gets options.
- Excerpts of later patches for `TCP_QUEUE_SEQ`, `TCP_REPAIR_OPTIONS`, `TCP_TIMESTAMP` and `SO_BUF_LOCK`, and of UDP's check for a taken port.
- `Truncate` in miekg/dns 1.1.75, and Go 1.26's stub resolver and `crypto/hkdf`.
- Quotations of RFC 2181, section 9, and RFC 5869, section 3.3.

| Assumption | What the source says |
|---|---|
| The order of a restore | Holds. `TCP_QUEUE_SEQ` needs a closed socket with empty queues, and `TCP_REPAIR_OPTIONS` an established one that has sent no byte. |
| A restored window is accepted. | Holds. The kernel refuses `rcv_wup` after `rcv_nxt`, and `snd_wl1` beyond the window. `fill` writes the unread data first and then clamps both. |
| Leaving repair mode clears `SO_REUSEADDR`. | Holds, with or without the window probe. |
| A dump reads the negotiated MSS, and each queue's end. | Holds in repair mode. |
| `TCP_QUICKACK` reads and sets whether acknowledgements wait for replies. | Holds. |
| `SO_BUF_LOCK` undoes the locks that setting a size takes. | It replaces both bits, and is set last. |
| The timestamp's lowest bit is a flag. | **Only on newer kernels**, where it selects microseconds. An older one returns a plain clock. So after a move from old to new, about half of the connections would count in microseconds. A dump now clears the bit unless `TCP_INFO` reports that unit. No older kernel was tried. |
| A second process cannot share a node's port. | Holds. Both sockets must have `SO_REUSEPORT` at the bind, and a node's first does not. |
| HKDF needs no extraction. | Holds. `Expand` asks for a uniformly random key, and the secret is 32 bytes from `crypto/rand`. |
| `Truncate` sets TC when it should. | It does so for any record left out, and the RFC only for required ones. A task's reply has it only if an answer is left out. |

Still from memory: what `connect` reads of the MSS and the receive buffer, the doubling of buffer sizes, `SO_PEERNAME`, peeking at a queue in repair mode, and RFCs 2308, 6891 and 8020.

### An answer that does not fit

On TC, Go's resolver asks again over TCP and returns that error, since a task's resolver refuses TCP. By a secondary source, musl had no TCP before 1.2.4, so TC alone may not stop it.

| Option | |
|---|---|
| The addresses that fit, without TC | It was this. A dial works, but a program that lists a service's members silently gets some. |
| The same with TC | Not built. A resolver that ignores the bit still takes a part for the whole. |
| TC and no records | Not built. Such a resolver would read that the name has no address. |
| SERVFAIL with TC and no records | Chosen. No resolver can take it for an answer. A short name with over 42 IPv6 addresses, or 17 without EDNS, no longer resolves. |
| DNS over TCP for tasks | Not built. It would lift that limit, but needs a TCP stack in the agent. |
