package wire

import "perch.example/perch/addr"

// The messages by which a replica reads a host's counts for each task.
const (
	TypeTrafficQuery Type = 104
	TypeTraffic      Type = 105
)

var _ = []Type{register[TrafficQuery](), register[Traffic]()}

// What one Traffic has room for.
const MaxTrafficTasks, MaxTrafficPeers = 7, 5

// TrafficQuery asks a host about its tasks from First on.
type TrafficQuery struct {
	Age
	Nonce uint64
	First addr.ID
}

// Type implements Message.
func (*TrafficQuery) Type() Type { return TypeTrafficQuery }

func (m *TrafficQuery) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.First)
}

// Traffic answers a TrafficQuery.
type Traffic struct {
	Nonce uint64
	Next  addr.ID // where to go on, or zero at the end
	Tasks []TaskTraffic
}

// TaskTraffic counts from when a task came to its host's present process. Bytes are those of payloads.
type TaskTraffic struct {
	Volume
	PacketsIn, PacketsOut, Drops uint64
	Peers                        []Volume // the busiest first
}

// A Volume is the bytes that a task has received and sent: all of them under its own ID, or those of one peer under that one's.
type Volume struct {
	ID                addr.ID
	BytesIn, BytesOut uint64
}

func volume(c *coder, v *Volume) {
	u64(c, &v.ID)
	u64(c, &v.BytesIn)
	u64(c, &v.BytesOut)
}

// Type implements Message.
func (*Traffic) Type() Type { return TypeTraffic }

func (m *Traffic) code(c *coder) {
	u64(c, &m.Nonce)
	u64(c, &m.Next)
	list(c, &m.Tasks, func(c *coder, t *TaskTraffic) {
		volume(c, &t.Volume)
		u64(c, &t.PacketsIn)
		u64(c, &t.PacketsOut)
		u64(c, &t.Drops)
		list(c, &t.Peers, volume)
	})
}
