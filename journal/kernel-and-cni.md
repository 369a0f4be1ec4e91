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

One gap is left. If the plugin is killed between creating a task and recording it, no DEL or GC finds that task.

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
