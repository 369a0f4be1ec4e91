// Package path carries a host's packets. It is pure, and follows one rule for routes:
//
//   - Echo. Each packet has a number. Only an echo of a recent one, from the task's host, shows that a way works.
//     Echoes ride on replies, and a packet asks for one if there has been none lately.
//   - Places. A packet goes to the newest place known and to any tentative one that is newer. A router gets it too
//     if nothing is cached, or the last attempt drew no echo.
//   - Retry. Only its origin keeps a packet that asked, and sends it again through the next routers, under one budget.
//     It backs off by the delay that overload is known to add.
//   - Repair. Its origin also keeps a packet that a transport would have to send again, until that has a receipt.
//
// A task is given each number once, and its record of them moves with it. So copies cost only bandwidth.
//
// # The rules in full
//
// A host delivers a packet only to a running task with exactly its identifier, so a stale route is slow and never
// wrong. No packet waits for a lookup.
//
//   - Echo: Each packet has a number, and carries the highest that has come the other way. Only the echo of a recent
//     number shows that a way works, so a replay shows nothing. A packet asks for an echo unless it carries one that
//     was asked for, or the peer has sent or asked for one in the last 125 ms. The echo rides on the reply, or goes
//     alone after 4 ms.
//   - Places: A packet goes to the newest place known: the cached one, or where the task was last heard from. A
//     newer, tentative place gets a twin, which a host without the task drops. That is the target of an open move,
//     or a lead from a router. A router gets the packet too if no place is known, or the last attempt drew no echo.
//     It forwards the packet, and sends back a redirect.
//   - Retry: The origin keeps a packet that asked. With no echo in 16 ms, or 8 ms through a router, or a round trip
//     if that is longer (twice the last, if this peer was late), it sends it again from another source port, to its
//     places and through the next routers. The waits and the number of routers double, for 800 ms at most, and the
//     next three tries go only through routers. If only a router's copy gets there, packets stay with routers, and
//     some try the direct way too.
//
// Once no router has answered for 500 ms, they are away. The host then sends one packet a second through them all,
// however many wait, and each of the others tries one router, once. Known places are retried every 200 ms. A hint or a
// packet from any router ends that.
//
// A host without the task passes the packet on if it knows a strictly higher stamp, and sends the origin a stale
// notice. Otherwise it hands the packet to a router. Stamps only rise, so packets cannot loop. Each packet also
// carries its sender's mapping, so a moved task corrects the peers that it speaks to. Bulletins correct the rest
// beforehand.
//
// No packet is delivered twice. A task has a window of numbers for each peer, which moves with it. Numbers follow a
// clock that leaps to the latest one it meets. When a task forgets a quiet peer, or its agent restarts, it keeps
// only a floor under which it admits nothing. Peers may share a floor, so a host whose clock is seconds behind may
// lose one packet. None can repeat one.
//
// A receipt names registered packets exactly, and rides on the reply or goes alone after 4 ms. A packet is sent again
// the usual way once a later one has a receipt, and 8 ms or a round trip and 4 ms have passed. Silence draws two probes
// at that pace, and then the retries above. A stream's packet is kept for 800 ms, or while its host is late. A TCP
// segment is kept for 2 minutes, with a probe each second, and all that an outage lost follow the first receipt.
// It is forgotten once its acknowledgement or a reset has passed. One that is 500 ms old, or no longer fits, goes again
// only by its task's Resender, which knows the socket (connections.go).
//
// Until its receipt the packet has no other owner. If its transport sends it again, that repeat ends here, and at most a
// copy under the old number takes its place (repeats.go).
//
// Three things delay an answer, and each has its own measure:
//
//   - This host's lag. A lane knows how far it is behind its input, and judges silence and copies by when packets reached
//     the host (lag.go). One that is 50 ms behind delivers acknowledgements first, and queues TCP's data itself (intake.go).
//     It also queues the small segments that its tasks send (outlet.go). In both queues peers take turns, and a turn costs one send.
//   - The other host's. Its late receipts show how far it has got, and no copy follows a packet that is still in its
//     queue (latehosts.go). While it gives none at all, a lane's pairs take turns to probe it (silenthosts.go).
//   - A full link, which shows as packets that arrive late (signs.go).
//
// While a link or the lane is known to add a delay (delay.go):
//
//   - A peer must be silent for 16 times as long before it is retried, but for 1 copy in 32 packets.
//   - Tries are 200 ms apart, and a host that is itself overloaded earns 8 of them a second.
//   - Receipts are awaited for at least that long, and streams are told of it.
//   - From 62 ms, tries go only through routers.
//   - From 250 ms it is a jam, and the host's packets say so.
//
// The file size.go finds how long a datagram each way takes, and train.go routes the segments of one write together.
// Quiet pairs share sends (sharing.go), on which acknowledgements and receipts ride (riders.go).
//
// Past these limits too, a lost packet waits for its transport.
//
//   - Retries and second copies through routers: 1 for every 32 packets and 256 a second, in bursts of 256. One task
//     may use half.
//   - Repairs: 1 for every 16 packets that the lane has lately sent.
//   - Packets kept for an echo: 512 in each lane, and 8 for each pair of tasks. For a receipt: 16 MiB and 512.
//   - Packets that may overtake one: 4,096 of a busy pair's, or 64 of a slow one's, within 1 s.
//
// The file timing.go derives every wait from the promise of 2 s. No timer wakes an agent with no traffic, unless the
// store's roll call stops.
package path
