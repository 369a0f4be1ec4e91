# A move sent UDP flows to other workers

**Found by** an independent test of descriptors.

**How it showed.** Four workers shared a UDP port by `SO_REUSEPORT`. After a move, 28 of 40 clients reached one that did not have their session (`move-sends-udp-flows-to-other-workers`).
Under `SO_REUSEADDR`, the older of two sockets got every datagram (`move-gives-a-udp-port-back-to-its-older-socket`).

**Cause.** Linux chooses by the order in which the sockets were bound, and by a hash whose keys belong to the boot and the namespace. Both engines bound in the order of descriptors, and no call sets the keys.

**Fix.** Package `udpports`, under both engines. The sockets are bound last, in the source's order; CRIU's images are edited so that it leaves them unbound. A group then gets a program of BPF that computes the kernel's hash with the source's keys.

| Option | Verdict |
|---|---|
| Refuse a group whose sockets are in several processes | It would refuse NSD and every other server without sessions, and still harm one with a thread for each socket. |
| Ask the source's kernel about each known flow, and carry a table | Not built. The agent would have to remember every UDP flow, and would miss those over loopback and those from before its restart. |
| A classic filter with the source's keys | It cannot see how many sockets the group has, so a worker that joined later would get nothing. |
| **An eBPF filter with the source's keys, which reads the group's size** | Chosen. It chooses as the kernel would while sockets join and leave. |

**Finding the keys.** The test machines' kernel has no symbols for variables. So the mover reads the start of `udp_ehashfn` and `udp6_ehashfn`, and takes the variables that they load as candidates: one and two on Linux 7.3.
It believes a set only if the program then repeats the kernel's choice for 24 flows, in a namespace of its own.

**A wrong guess.** The first program hashed a datagram's destination, and repeated nothing. The kernel hashes the address that the socket is bound to, which is usually the wildcard.

**A fault of the first fix.** It bound connected sockets before the others, so the copy's group had one more socket than the source's. A server with a connected socket for each client then lost its standby.
A standby now binds those last (`TestEachDescriptorIsCarriedOrRefused/connected-udp-ports`).
CRIU bound them first too (`move-sends-udp-flows-beside-a-connected-socket-to-other-workers`). Its images now withhold both their ports, and the mover binds and connects them last.

**Cost.**

- A mover spends about 50 ms on the keys, before the freeze, and only for a task with such a socket. The freeze loads one program for each group.
- The keys leave their host. IPv4's is a sum with the namespace's own random number, and tells nothing of other namespaces. One of IPv6's two is the source machine's own. Only root on a later host can read them.
- The program reads the group by its address. A group that grows past its room, of 128 sockets at first, moves. The program then leaves the choice to the kernel, so its flows change workers once.

**What is left.** Flows still change workers in these cases, which the manual lists:

- The source's kernel has another hash, or does not let BPF find its functions. Only 7.3 was tried.
- The kernel keeps a connected socket in the group. Its numbers then change with every client.
- Its sockets are in several containers, each of which is restored by itself. Left to try: bind and steer once all have been restored.
- The cluster's version is 0.7, whose hosts would refuse a group that has the program.

**Tests.** `TestTheProgramFollowsItsGroup`, `TestAGroupInAnotherNamespaceRepeatsTheChoices`, `TestEachDescriptorIsCarriedOrRefused/shared-udp-ports`, `TestWhatAMoveHasReplacedMovesAgain/shared_udp_ports`, `holds-datagram-sockets-through-criu`, and the three scripts above.
`move-sends-udp-flows-of-two-containers-to-other-workers` is expected to fail.

So is `move-sends-udp-flows-past-an-older-connected-socket`, from an independent test of these fixes. It binds a connected socket before the workers, so the kernel keeps that in the group, and 20 of 30 clients reached another worker. `Tally.Completes` steers no such group.
