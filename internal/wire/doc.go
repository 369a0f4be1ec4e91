// Package wire owns every datagram that Perch nodes exchange, and the two interfaces through which
// pure protocol logic meets the network. It does no I/O.
//
// A datagram is, with integers big-endian:
//
//	version u8 | steer u8 | key id u8 | sender 6 B | salt 10 B | number u32 | sealed(records) | tag 16 B
//	record: type u8 | length u16 | body
//
// The seal is AES-256-GCM, under a key derived from the fleet's key, the sender and the salt. The nonce is the
// receiver's locator, the steer byte and the number, and the associated data is all that is in the clear. So a
// datagram opens at one node only, whose [Filter] admits it once. Each message's code method is its body's layout.
//
// A reader skips records of types that it does not know, and bytes after the fields that it knows. A later release
// may therefore add types, and fields at the end of a message. Type zero starts padding, which lasts to the tag.
//
// # Envelope
//
// This is format version 2. The API and the feed use HTTP/2 over TLS instead, and package stream has its own format
// inside a Data payload.
//
//   - Format version (1 B): Any other value is counted, logged and dropped.
//   - Steer (1 B): Picks the receiver's socket. Under 128 it is the type of the control messages inside. Otherwise
//     its low four bits pick a lane: by a hash of the origin for streams' packets, and otherwise the task's bucket
//     with its last bit flipped. A receiver takes any packet in any bucket. The three bits above shift the source
//     port.
//   - Key id (1 B): Chooses among the cluster's datagram keys.
//   - Sender's locator (6 B).
//   - Salt (10 B): Random.
//   - Number (4 B): The top four bits of the IP class, and a count of 28 bits.
//   - Records: Encrypted. Each is type u8, length u16 and a message. A zero type starts padding.
//   - Tag (16 B): AES-256-GCM.
//
// Each thread that sends has a key of its own, derived by HKDF-SHA-256 from the cluster's key, its locator and the
// salt. It draws a new salt at each start and after 2^28 datagrams.
//
// A datagram has at most 1,372 bytes, which fits an MTU of 1,400, so one tunnelled link in a 1,500-byte network does
// not lose large packets. That leaves 1,270 bytes for a task's packet. One IP packet alone may have more, up to an
// MTU of 9,000, once the cluster version is 0.5 and its path has been shown to pass that.
//
// A locator is an IPv4 address shifted left 16 bits, plus a port. A lost or deleted task has locator 0.
//
// # Replays
//
// A series is the datagrams with one salt, receiver, steer byte and class, and each is counted by itself. A receiver
// keeps a window for each series, and drops a datagram that it has had, or that more than 448 have overtaken. Each
// socket remembers at least the 65,536 series that it heard last.
//
// One that was overtaken but is in the window is old. Its content counts, since hints are ordered by version, orders
// by sequence number and handoffs by move id. Its arrival does not: it is no sign that its sender lives, leads or is
// quiet.
//
// A node forgets its windows when it restarts, so a datagram that was sent to an earlier process can pass once. For
// that reason a router that starts does not serve on the strength of statuses, but waits for a feed.
//
// # Messages
//
// A list is a u16 count and its elements. The types, and who sends each to whom:
//
//   - 1, [Data]: hosts, routers.
//   - 2, [Hints]: host or router to host.
//   - 3, [Lookup]: host to router.
//   - 4, [Ping]: router to router.
//   - 5, [Handoff]: source and target.
//   - 6, [Orders]: leader to host.
//   - 7, [Report]: host to leader.
//   - 8, [RouterStatus]: router to replicas and routers.
//   - 9, [StoreStatus]: replica to routers.
//   - 10, [Bulletin]: router to host.
//   - 11, [Resend]: host to router.
//   - 12, [Query]: tracing node to any.
//   - 13, [Account]: any to the node that asked.
//   - 14, [Probe]: tracing node to host.
//   - 15, [Sighting]: host to tracing node.
//   - 16, [Census]: leader to host or router.
//   - 17, [Holdings]: host or router to leader.
//   - 18, [KeyCheck]: "perch keys check" and any node.
//   - 19, [Detour]: router and its source, by way of a host, or of two for a request at revision 0.
//   - 44, [Seek]: router to a host, and on to one more if it names no source.
//   - 20, [Subscribe]: host to router.
//   - 21, [Receipt]: router to host.
//   - 22, [Gateway]: gateway to router.
//   - 23, [GatewayQuery]: host to router.
//   - 24, [Gateways]: router to host.
//   - 25, [Exit]: tracer to host.
//   - 28, [DNS]: host and router.
//   - 64, [Hello]: any node to any.
//   - 104, [TrafficQuery]: replica to host.
//   - 105, [Traffic]: host to replica.
//
// The enumerated fields:
//
//   - Data flags: 1 missed its task once, 2 crossed a router, 4 twin, 8 probe, 16 asks for an echo, 32 retry, 64
//     only an echo, 128 the echoed packets came only through routers.
//   - Data echo: 0 none, 1 of a first sending, 2 of a retry; plus 4 if the way to the origin is jammed, 32 if a
//     [DataReceipt] follows, and 128 if the packet awaits one.
//   - Hint kind: 1 redirect, 2 answer to a lookup, 3 stale notice, 4 lead from a stranded router, 5 lead to an open
//     move's target, with the move's id as version, 6 deleted, 7 lost, 8 guess.
//   - Handoff step: 1 prepare, 2 ready, 3 chunk, 4 received, 5 restored, 6 release, 7 running, 8 refuse, 9
//     preparing, 10 preface, 11 ordered.
//   - Order op: 1 start, 2 stop, 3 move out, 4 move in, 5 peer gone, 6 commit, 7 abort, 8 drop a copy, 9 end a
//     census, 10 run, 11 cancel, 12 found, 13 keep, 14 revive, 15 peerings; plus 128 if a tenant follows.
//   - Subscribe stage: 1 more to come, 2 the whole cache has been listed, 3 cancelled.
//   - Move state: 1 kept, 2 released, 3 running, 4 refused, 5 discarded.
//   - Standing: 1 current, 2 leading, 3 stranded or without a leader, 4 catching up.
//   - Presence: 1 absent, 2 arriving, 3 running, 4 frozen, 5 released.
//   - Fate: 1 sent, 2 arrived, 3 held, 4 unroutable, 5 source fenced, 6 source absent, 7 denied.
//
// A namespace's payload is an IPv6 packet without its length and addresses. It has the flow
// label's top four bits, a bit that says that the TCP or UDP checksum was left undone, three zero bits, class u8,
// the rest of the flow label u16, next header u8, hop limit u8, and all that follows the fixed header. The datagram
// has the same class, and a congestion mark on it passes to the packet.
//
// The stamp is the version, or the id of the open move, that chose the packet's latest host. It is 0 if none did.
// Hints about the destination go to the origin, the host that first sent the packet.
//
// A bulletin holds the news of the revisions above After and up to Through: all of it, or with a ticket what the
// host has subscribed to. Each piece is varints: its revision's distance from the last one, times 4, plus its kind
// (1 new mapping, 2 move begun, 3 move aborted); the identifier; the locator, except for an abort; and the epoch,
// for a new mapping.
//
// To or from a gateway, the next header is 255, and the hop limit is followed by the real next header u8, the way u8
// (1 outward, 2 inward) and the outside address.
//
// A trace's probe is a Data packet whose payload is the nonce u64, the tracing node's locator and a hop count u8,
// padded if it is large. Each host that it reaches sends a Sighting, and no task is given it.
//
// The tests of internal/wire pin the bytes of every message.
package wire
