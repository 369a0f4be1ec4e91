package loop

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/wire"
)

// A Fencer returns the message that stops an incarnation which the store has given up, or else nil.
type Fencer func(at addr.Locator, incarnation uint64) *wire.Orders

// retired serves a host that was given up, and was away while the datagram key was replaced. It still runs its old
// copies, and can hear a fence only under its own key. That key may have been stolen, so nothing sealed with it
// reaches a node.
type retired struct {
	mu     sync.Mutex // also held for an answer, so there is one at a time and hosts must ask again
	keys   []wire.Key
	opener *wire.Opener
	fencer Fencer

	shared  atomic.Pointer[[]wire.Key] // keys, for a node, which cannot wait for the lock
	cluster atomic.Pointer[cluster.Cluster]
}

func (r *retired) setKeys(self addr.Locator, keys []wire.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys, r.opener = keys, wire.NewOpener(self, keys)
	r.shared.Store(&keys)
}

// FenceWith has the loop answer hosts that ask under a retired key. It calls f from a goroutine that holds no node.
func (l *Loop) FenceWith(f Fencer) {
	l.retired.mu.Lock()
	defer l.retired.mu.Unlock()
	l.retired.fencer = f
}

func (l *Loop) fenceRetired(datagram []byte) {
	r := &l.retired
	if !r.mu.TryLock() {
		return
	}
	i := slices.IndexFunc(r.keys, func(k wire.Key) bool { return k.ID == wire.KeyID(datagram) })
	if i < 0 || r.fencer == nil {
		r.mu.Unlock()
		return
	}
	from, incarnation := r.question(datagram)
	if incarnation == 0 {
		r.mu.Unlock()
		return
	}
	go func() { // since the caller holds a station
		defer r.mu.Unlock()
		if fence := r.fencer(from, incarnation); fence != nil {
			l.control.mu.Lock()
			defer l.control.mu.Unlock()
			l.sendUnder(r.keys[i], from, fence)
		}
	}()
}

// question returns the host that asks after its incarnation in a datagram, if one does.
func (r *retired) question(datagram []byte) (from addr.Locator, incarnation uint64) {
	opened, err := r.opener.Open(datagram)
	if err != nil {
		return 0, 0
	}
	var reader wire.Reader
	for reader.Reset(&opened, false); reader.More(); {
		m, _ := reader.Next()
		if hello, ok := m.(*wire.Hello); ok && hello.Verdict == 0 {
			return opened.From, hello.Incarnation
		}
	}
	return 0, 0
}

// SendRetired is Send for a fence, under each lately retired key and a few earlier ones. It needs the keys from Follow.
func (l *Loop) SendRetired(to addr.Locator, fence *wire.Orders) {
	for _, key := range slices.Concat(*l.retired.shared.Load(), l.retired.cluster.Load().DrawEarlierKeys()) {
		l.sendUnder(key, to, fence)
	}
}

// sendUnder needs the control station.
func (l *Loop) sendUnder(key wire.Key, to addr.Locator, m wire.Message) {
	sealer, err := wire.NewSealer(l.self, []wire.Key{key}, rand.Reader)
	if err != nil {
		panic(err) // it has a key, and rand never fails
	}
	var box wire.Outbox
	box.Send(to, m)
	if !l.closed.Load() {
		l.control.sendWith(sealer, &box)
	}
}
