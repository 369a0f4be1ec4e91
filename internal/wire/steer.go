package wire

import "perch.example/perch/addr"

const (
	// Buckets is the number of groups that tasks fall into, and so the most lanes that a host can use.
	Buckets = 1 << bucketBits
	// Shifts is how many source ports the messages for one task can be sent from.
	Shifts = 8

	bucketBits = 4
)

// Bucket returns a task's group. It is part of the protocol. Fibonacci hashing spreads evenly the runs and strides
// of identifiers that placement gives a host.
func Bucket(id addr.ID) int { return int(uint64(id) * 0x9e3779b97f4a7c15 >> (64 - bucketBits)) }

// Partner returns the bucket whose lane opens another's IP packets. One worker usually has both, and two can share
// the work for a single task.
func Partner(bucket int) int { return bucket ^ 1 }

// A Via names the bucket whose lane opens a packet. A receiver takes any task's packet from any lane. The zero Via names none.
type Via uint8

// ViaTask returns the usual one for a task's IP packets.
func ViaTask(id addr.ID) Via { return Via(Partner(Bucket(id)) + 1) }

// Next returns another, which is not a partner's.
func (v Via) Next() Via { return Via((v.bucket()+2)%Buckets + 1) }

func (v Via) bucket() int { return int(v) - 1 }

// NodeBucket returns the bucket whose lane opens the pooled messages from a node, and seals those for it.
func NodeBucket(node addr.Locator) int { return int(addr.Mix(0, uint64(node)) % Buckets) }

// IsPooled reports whether a message is a stream's packet. Those are mostly small and for many tasks, so all between two
// nodes take one channel, and share datagrams and sends. Any other is steered by its task, since the kernel's TCP can
// fill many cores between two hosts.
func IsPooled(m Message) bool {
	data, ok := m.(*Data)
	return ok && len(data.Payload) > 0 && !IsIP(data.Payload)
}

// Steer is the clear byte by which the kernel picks a socket for a datagram. For control it is the Type of the
// records. For Data its bits are 1, three that shift the source port, and four of the bucket.
type Steer uint8

// FirstLaneSteer is the lowest Steer that is not control.
const FirstLaneSteer = Steer(typeEnd)

// Control reports whether the datagram is for no lane.
func (s Steer) Control() bool { return s < FirstLaneSteer }

// Bucket returns the one whose lane opens a datagram that is not control.
func (s Steer) Bucket() int { return int(s % Buckets) }

// Port returns which source port the datagram leaves from: zero for the node's own, or 1 to Buckets. Each bucket has
// another, so they take different paths through the network, and no receiver's card joins them into one run.
func (s Steer) Port() uint8 {
	if s.Control() {
		return 0
	}
	return 1 + uint8(s+s>>bucketBits%Shifts)%Buckets
}

// A Channel is what messages must have in common to share a datagram. The network seldom reorders the datagrams
// of one channel, so each is numbered by itself.
type Channel struct {
	To    addr.Locator
	Steer Steer
	// Class is the IP header's DSCP and ECN.
	Class uint8
}

// ChannelOf returns the channel that takes a message to a node.
func ChannelOf(to addr.Locator, m Message) Channel {
	data, ok := m.(*Data)
	if !ok {
		return Channel{To: to, Steer: Steer(m.Type())}
	}
	bucket, class, shift := data.marks()
	return Channel{To: to, Steer: FirstLaneSteer | Steer(shift%Shifts)<<bucketBits | Steer(bucket), Class: class}
}

// IsHint reports whether the datagram exists only to correct caches.
func (s Steer) IsHint() bool {
	return Type(s) == TypeHints || Type(s) == TypeBulletin || Type(s) == TypeReceipt
}

// IsHint is Steer.IsHint for a sealed datagram.
func IsHint(datagram []byte) bool {
	return len(datagram) > SteerAt && Steer(datagram[SteerAt]).IsHint()
}
