package routes

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	hostA addr.Locator = iota + 1
	hostB
	self
	router1
	router2
)

// The rig's table starts with the mover cached.
var mover = addr.Mapping{ID: 1, Locator: hostA, Version: 10, Epoch: 1}

const moveID addr.Revision = 20

const step = 100 * time.Microsecond

// A rig is one table. The test plays the routers.
type rig struct {
	*Table
	t    *testing.T
	now  time.Time
	sent []envelope
}

type envelope struct {
	to addr.Locator
	m  wire.Message
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Unix(1e9, 0)}
	r.Table = New(r.now, Config{Self: self, Floor: 5, Routers: []addr.Locator{router1, router2}, Keeper: r, Sender: r, Rand: rand.New(rand.NewPCG(1, 2))})
	r.hear(mover.ID)
	return r
}

func (*rig) Unmapped(time.Time, addr.Mapping) {}
func (*rig) Fence(time.Time, addr.ID, uint32) {}
func (*rig) SaveFloor(addr.Revision)          {}
func (*rig) SetNodes(_, _ []addr.Locator)     {}

// Send copies a message through the real encoding.
func (r *rig) Send(to addr.Locator, m wire.Message) {
	codec, err := wire.NewCodec(to, []wire.Key{{ID: 1}}, bytes.NewReader(make([]byte, 64)))
	if err == nil {
		_, m, err = codec.Open(codec.Seal(nil, to, m))
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.sent = append(r.sent, envelope{to, m})
}

func (r *rig) inject(from addr.Locator, m wire.Message) {
	r.Receive(r.now, from, m)
	r.Tick(r.now)
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(step) {
		r.Tick(r.now)
	}
}

// hear has a router say that a task is on A.
func (r *rig) hear(id addr.ID) {
	m := addr.Mapping{ID: id, Locator: hostA, Version: 10, Epoch: 1}
	r.inject(router1, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: m, AsOf: 11}}})
}

// sent returns the messages of one type that the table has sent.
func sent[M wire.Message](r *rig) []envelope {
	return slices.DeleteFunc(slices.Clone(r.sent), func(e envelope) bool {
		_, ok := e.m.(M)
		return !ok
	})
}
