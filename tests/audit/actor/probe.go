package actor

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/host"
	"perch.example/perch/tests/audit/record"
)

const probeKind = "probe"

// A flow is a stream that a probe dials, and dials again if it ends.
type flow struct {
	Peer   addr.ID
	Every  time.Duration
	Stream uint64 `json:",omitzero"`
	Next   uint64 `json:",omitzero"`
	Due    int64  `json:",omitzero"`
	Turns  uint64 `json:",omitzero"` // seeds each wait, so that the schedule repeats and moves with the probe
	// A Bulk flow has one large message on its way at a time. A Brief one opens a connection for each message.
	Bulk, Brief, Datagrams, Lookups, Knocks bool `json:",omitzero"`
}

// streamFlows gives a probe a busy stream, and one that is idle for long enough to miss whole moves. A few also get a bulk one.
func streamFlows(id addr.ID, r *rand.Rand) []flow {
	flows := []flow{{Peer: peerOf(id, r), Every: 100 * time.Millisecond}, {Peer: peerOf(id, r), Every: 2 * time.Second}}
	if id%8 == 3 {
		flows = append(flows, flow{Peer: peerOf(id, r), Every: 100 * time.Millisecond, Bulk: true})
	}
	return flows
}

func peerOf(id addr.ID, r *rand.Rand) addr.ID {
	for {
		if peer := (id+addr.ID(r.IntN(probeCount-1)))%probeCount + 1; !record.Trespasses(id, peer) {
			return peer
		}
	}
}

// schedule sets when the next message is due, and returns when this one was.
func (f *flow) schedule(now int64) (due int64) {
	f.Turns++
	r := rand.New(rand.NewPCG(uint64(f.Peer)+uint64(f.Every), f.Turns))
	due, f.Due = f.Due, now+int64(f.Every/2)+r.Int64N(int64(f.Every))
	return due
}

func (f *flow) next(from addr.ID, epoch uint32) record.Message {
	f.Next++
	return record.Message{From: from, To: f.Peer, Epoch: epoch, Stream: f.Stream, Seq: f.Next - 1, Bulk: f.Bulk, Brief: f.Brief}
}

// probeState is both a probe's arguments and its checkpoint.
type probeState struct {
	Flows []flow
	Step  uint64 `json:",omitzero"`
	// Ballast makes the checkpoint span many datagrams.
	Ballast []byte `json:",omitzero"`
}

// A probe is a task that sends numbered messages, answers those of others, and records both.
// It judges nothing.
type probe struct {
	host.Base
	probeState
	env    *host.Env
	out    *record.Writer
	timer  *host.Timer
	sample func(addr.ID) addr.Mapping
	routes map[addr.ID]addr.Mapping // as last recorded
}

func probes(out *record.Writer, sample func(addr.ID) addr.Mapping) host.Kind {
	build := func(env *host.Env, state []byte) (host.Task, error) {
		p := &probe{env: env, out: out, sample: sample, routes: map[addr.ID]addr.Mapping{}}
		return p, json.Unmarshal(state, &p.probeState)
	}
	return host.Kind{New: build, Restore: func(env *host.Env, state []byte) (host.Task, error) {
		out.Write(record.Event{Kind: record.Restored, Task: env.ID(), Epoch: env.Epoch()})
		return build(env, state)
	}}
}

func (p *probe) step(e record.Event) {
	p.Step++
	e.Task, e.Epoch, e.Step = p.env.ID(), p.env.Epoch(), p.Step
	p.out.Write(e)
}

func (p *probe) Resume() {
	p.step(record.Event{Kind: record.Resumed})
	if p.timer == nil {
		p.timer = p.env.NewTimer(p.tick)
	}
	p.tick()
}

// route records the host's entry for a peer, on which one excuse depends, if it has changed.
func (p *probe) route(peer addr.ID) {
	m := p.sample(peer)
	if last, ok := p.routes[peer]; !ok || m != last {
		p.routes[peer] = m
		p.out.Write(record.Event{Kind: record.Routed, Task: p.env.ID(), Epoch: p.env.Epoch(), Peer: peer, Mapping: record.MappingOf(m)})
	}
}

func (p *probe) tick() {
	for s := range p.env.Streams() {
		p.route(s.Peer())
	}
	now := record.Now()
	next := now + int64(time.Minute)
	for i := range p.Flows {
		f := &p.Flows[i]
		if f.Due <= now {
			due := f.schedule(now)
			if f.Knocks {
				p.knock(f.Peer)
			} else if s := p.streamOf(f); s != nil && (!f.Bulk || s.Buffered() == 0) {
				p.send(s, f.next(p.env.ID(), p.env.Epoch()), due)
			}
		}
		next = min(next, f.Due)
	}
	p.timer.Set(p.env.Now().Add(time.Duration(next - now)))
}

// knock sends a message on a stream of its own.
func (p *probe) knock(peer addr.ID) {
	if s, err := p.env.Dial(peer); err == nil && s.Send(knock(p.env.ID(), peer)) == nil {
		p.step(record.Event{Kind: record.Knocked, Peer: peer})
		s.Close()
	}
}

func (p *probe) streamOf(f *flow) *host.Stream {
	for s := range p.env.Streams() {
		if s.Dialed() && s.Label == f.Stream {
			return s
		}
	}
	s, err := p.env.Dial(f.Peer)
	if err != nil {
		p.out.Troublef("%v cannot dial %v: %v", p.env.ID(), f.Peer, err)
		return nil
	}
	f.Stream, f.Next = rand.Uint64()|1, 0
	s.Label = f.Stream
	return s
}

func (p *probe) send(s *host.Stream, m record.Message, due int64) {
	m.Epoch = p.env.Epoch()
	p.route(m.To)
	p.step(record.Event{Kind: record.Sent, Start: due, Message: m})
	if err := s.Send(encode(m)); err != nil {
		p.step(record.Event{Kind: record.Broken, Peer: s.Peer(), Message: m, What: err.Error()})
	}
}

func (p *probe) Message(s *host.Stream, data []byte) {
	if record.Trespasses(s.Peer(), p.env.ID()) {
		p.step(entered(s.Peer(), data))
		return
	}
	e := arrival(record.Got, s.Peer(), data)
	p.step(e)
	if m := e.Message; e.What != record.Damaged && !m.Reply {
		s.Label = m.Stream
		p.send(s, record.Message{From: p.env.ID(), To: s.Peer(), Stream: m.Stream, Reply: true, Seq: m.Seq}, 0)
	}
}

func (p *probe) Closed(s *host.Stream, err error) {
	if record.Trespasses(s.Peer(), p.env.ID()) {
		s.Close()
		return
	}
	what := "closed" // which no probe ever does
	if err != nil {
		what = err.Error()
	}
	p.step(record.Event{Kind: record.Broken, Peer: s.Peer(), What: what, Message: record.Message{From: p.env.ID(), To: s.Peer(), Stream: s.Label}})
}

func (p *probe) Checkpoint() ([]byte, error) {
	size := p.env.ID() % 4 * 4096
	if p.env.ID()%8 == 0 {
		size = 100_000 // a source copies such states one at a time
	}
	p.Ballast = make([]byte, size)
	return json.Marshal(p.probeState)
}

func (p *probe) Stop(reason error) {
	what := reason.Error()
	if errors.Is(reason, host.ErrMoved) {
		what = record.Moved
	}
	p.out.Write(record.Event{Kind: record.Stopped, Task: p.env.ID(), Epoch: p.env.Epoch(), What: what})
}

// encode pads a message with bytes that follow from its header. Some messages span several packets.
func encode(m record.Message) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, m)
	pad := rand.NewPCG(m.Stream, m.Seq)
	words := pad.Uint64() % 16
	if words == 0 {
		words = 500
	}
	if m.Bulk {
		words = 16 << 10
	}
	for range words {
		data = binary.BigEndian.AppendUint64(data, pad.Uint64())
	}
	return data
}

func arrival(kind record.Kind, from addr.ID, data []byte) record.Event {
	m, whole := decode(data)
	e := record.Event{Kind: kind, Peer: from, Message: m}
	if !whole {
		e.What = record.Damaged
	}
	return e
}

func decode(data []byte) (m record.Message, whole bool) {
	_, err := binary.Decode(data, binary.BigEndian, &m)
	return m, err == nil && bytes.Equal(data, encode(m))
}
