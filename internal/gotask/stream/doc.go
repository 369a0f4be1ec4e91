// Package stream carries ordered messages, exactly once, between tasks. It sees identifiers and epochs
// only, never a locator, and hears nothing of moves. It is pure: time and packets come
// from the caller, and all of a task's streams can be saved as bytes and rebuilt on another host.
//
// A stream is a sequence of length-prefixed messages, cut into numbered segments of one packet each.
//
// # Limits
//
//   - Message: 1 MiB. Past it: ErrTooLarge.
//   - Unacknowledged bytes on a stream: 2 MiB, plus the message that crosses the line. Past it: ErrFull, until half
//     is left.
//   - Segments that the receiving task has not read: 1,024, of up to 1,231 bytes. Past it: The sender waits.
//   - Segments held by one task: 50,000, about 64 MiB. Past it: Each stream takes one message at a time, and
//     segments that would wait behind a gap, or behind 64 unread ones, are dropped.
//   - Messages of over 77 KiB that have partly arrived at one task: 32 MiB. Past it: Streams wait in line, as if paused.
//     If the line stands still for 2 s, one more is admitted.
//   - Streams of one task: 131,072. Past it: Dial returns ErrTooManyStreams; a peer's opening is reset.
//   - Hellos that one task repeats: 500 a second, and two more for each that is answered. Past it: They take turns.
//   - Silence while data is unacknowledged: 900 timeouts, about 15 minutes. Past it: ErrTimeout.
//
// The task's budget slows its streams and is not a hard cap: each stream may still hold one outgoing message, an
// incomplete incoming one of up to 77 KiB, and 64 unread segments. An idle stream has no timer. Each new stream has the task
// look at two old ones, and probe them if they have been quiet for 10 minutes, or for 200 ms once it is half full.
// So the streams of peers that have gone are freed as fast as new ones come.
//
// # Loss and congestion
//
// Streams recover no faster than Linux TCP and take no signal from below but that a peer is gone or overloaded, so a
// packet that a move loses shows as a stall.
//
//   - Retransmission timer: The smoothed round trip, plus four deviations or 200 ms, whichever is more. It doubles
//     up to 1 s. Hellos, openings and probes of a shut window use the same timer. No other timer retransmits.
//   - Fast retransmission: When a selective acknowledgement shows a segment overtaken by 16 packets, or by more than
//     20 ms or a quarter of the round trip, whichever is more. Each false alarm doubles both allowances, up to 16
//     times.
//   - Acknowledgements: They ride on replies, or else wait 40 ms. An opening, a reply after 40 ms of quiet, every
//     second segment and anything out of order are acknowledged at the end of the batch of packets that brought
//     them. But the acknowledgement of a reply waits for the task's next timer if that is due within 120 ms, since
//     the host must wake then anyway. One that has waited says so, and counts only as bounds on the round trip.
//   - Congestion window: Reno, from 10 segments, and from 10 again after a quiet spell. A loss halves it and a
//     timeout sets it to one. There is no pacing.
//   - False alarms: The receiver counts the retransmissions that were news to it. If the count has not moved when
//     the segment in doubt is acknowledged, the sender takes its window back. This is what happens after a peer's
//     long freeze.
//   - Overload: While either host's packets wait in a lasting queue of 250 ms, the timer starts at twice the delay
//     that has been seen and doubles up to 16 s. It is back within a second of the end. Then, and while this host is
//     starved of CPU, a stream is full once it has more than it may send, though Send takes messages up to its
//     limit. It also sends nothing new while its peer has four segments unread, and behind that queue its window
//     starts from four. The peer may be waiting for it, so it has its whole limits again if it is paused too, or
//     has waited for 16 s. Behind that queue, small messages share a segment while an earlier one is late. A starved host's timer passes 1 s only after three round trips in a row have.
//
// # Opening
//
// A dialer first sends a hello. The peer keeps no record of it, and answers with a challenge, which binds the stream
// to that copy of the peer. Only then does data leave, so no message can reach both a task and its restarted copy. A
// new stream's first echo takes two round trips, as with TCP.
//
// A dialer numbers its streams, and each opening names the oldest that it is still opening to that peer. The
// acceptor keeps a floor for each dialer, and never accepts a number twice. It forgets dialers without a stream once
// it has 4,096 of them, and then challenges older openings again. Only a dialer that is still opening that stream
// takes that up.
//
// A dialer that may never have heard that its stream was accepted is remembered for an hour, and a dialer takes up
// no challenge that comes half an hour after its first. Both go by the acceptor's clock, so a dialer's freezes do not
// matter. If 262,144 peers are remembered, all those without a stream are forgotten at once, and openings that
// are on their way at that moment end with ErrReset.
//
// # Ending
//
// What the other end sees after each event:
//
//   - Close: Every message, then Closed(s, nil). It may still send. The stream ends once both have closed. The end
//     that finishes first stays until the other has its last acknowledgement, so a stream that ends with no error
//     has delivered everything.
//   - Reset: ErrReset. If the reset is lost, it finds out when it next sends.
//   - The task is restarted: ErrPeerRestarted on every old stream, at the first packet from the new epoch. A stream
//     whose hello had no answer has sent nothing, and opens to the new copy.
//   - The task is deleted or lost: ErrPeerGone on every stream to it, a moment after the next packet to it. A new
//     stream to a lost task first tries for 2 s, since it may just have been restarted. A loss counts only on the
//     word of a router that hears the store's leader.
//   - Its host dies: Nothing, until the host is stated to be off. A sender gets ErrTimeout.
//   - The task moves: Nothing.
//
// Unless the peer resets it, a stream that fails first delivers every message that it has acknowledged, paused or not.
//
// # Moves
//
// Each task has a clock of its own that stands still while it is frozen. A retransmission timer that had 50 ms left
// at the freeze has 50 ms left when the task resumes, on whichever host. A checkpoint holds distances from the
// freeze and no clock reading. It carries each stream's queued segments, half-received message, pause and Label, and
// the task's floors.
//
// A task with 128 streams and as many unacknowledged segments first asks its peers to acknowledge at once. It
// freezes when three quarters of those segments are gone, or after 10 ms, and keeps asking for up to 500 ms if it
// has to wait for its turn.
//
// Package guest frames the checkpoint.
//
// # Packet format
//
// A packet is the payload of a Data datagram, which supplies both identifiers and the sender's epoch. A stream is a
// run of messages, each behind its length as a varint, cut into numbered segments. A length is never split between
// segments. Fields are unsigned varints unless marked.
//
// Every packet starts with kind and flags u8, number and epoch. The kinds, and the fields that follow:
//
//   - 1 open (number - oldest, cookie, seq, data): A segment of a stream that has not been accepted yet.
//   - 2 flow (ack, unread, repairs u8, length of sacks, sacks, and with the data flag seq, data): An
//     acknowledgement, and perhaps a segment.
//   - 3 challenge (cookie, age): Open the stream to this epoch, with this cookie. The age is the seconds that the
//     sender has run since its first challenge.
//   - 4 reset: The stream was ended or refused.
//   - 5 gone: There is no such stream.
//   - 6 hello: Asks for a challenge.
//   - 7 done: Everything has arrived, both ways. It is repeated until the answer is gone.
//
// The fields:
//
//   - kind and flags: The kind is the low three bits. 0x08 data, 0x10 last segment, 0x20 retransmission, 0x40
//     acknowledge at once, 0x80 the sender is the dialer. Without data, 0x20 says that the sender's task is still
//     reading, and 0x10 that it never will.
//   - number: The dialer's number for the stream, from 1.
//   - epoch: The receiver's epoch, or 0 in a hello. A packet for an earlier epoch is answered with gone for number
//     2^62 - 1, which no stream has.
//   - ack: Every segment below it has arrived.
//   - unread: How many of those the task has not read. The sender may send segments below ack - unread + 1024.
//   - repairs: Retransmissions that were news, modulo 256.
//   - sacks: A bitmap. Bit i, from the low bit of the first byte, is segment ack + i. Bit 0, whose segment is always
//     missing, says that the acknowledgement waited over 1 ms.
package stream
