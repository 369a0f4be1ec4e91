package main

// A host with the embedded agent. Its tasks open, use and close streams all the time, and write down every step,
// unbuffered, so that a SIGKILL loses nothing.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/host"
)

var (
	journal *os.File
	quiet   atomic.Bool
	copies  atomic.Int64
)

func note(f string, a ...any) { fmt.Fprintf(journal, "%d "+f+"\n", append([]any{now()}, a...)...) }

// openJournal also begins to look for the file that ends the load.
func openJournal(path string) {
	journal = must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	go func() {
		for ; !quiet.Load(); time.Sleep(100 * time.Millisecond) {
			_, err := os.Stat("quiet")
			quiet.Store(err == nil)
		}
	}()
}

type observer struct{}

func (observer) Installed(m addr.Mapping) {
	at := "-"
	if m.Locator != 0 {
		at = m.Locator.String()
	}
	note("I %d %d %d %s", uint64(m.ID), uint64(m.Version), m.Epoch, at)
}

func agentMain(args []string) {
	fs := flag.NewFlagSet("agent", flag.ExitOnError)
	name, rack, listen, out := fs.String("name", "", ""), fs.String("rack", "", ""), fs.String("listen", "", ""), fs.String("out", "", "")
	cache, both := fs.Int("cache", 0, ""), fs.Bool("v", true, "")
	dir := fs.String("saved", "", "where it saves its state, so that it restarts as the same incarnation")
	ensure(fs.Parse(args))
	var namespaces *host.Namespaces
	if *dir != "" {
		namespaces = &host.Namespaces{Dir: *dir}
	}
	openJournal(*out)
	kinds := map[string]host.Kind{"w": {New: newTask, Restore: restorer(true), Inline: true}}
	if *both {
		kinds["v"] = host.Kind{New: newTask, Restore: restorer(false)}
	}
	a, err := host.Start(context.Background(), host.Config{
		Cluster: followKeys(), Name: *name, Rack: *rack, Listen: must(addr.ParseLocator(*listen)),
		Kinds: kinds, Namespaces: namespaces, CacheEntries: *cache, Observer: observer{}, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	note("UP")
	term := make(chan os.Signal, 1)
	signal.Notify(term, syscall.SIGTERM)
	for tick := time.Tick(500 * time.Millisecond); ; {
		select {
		case <-tick:
			s := a.Stats()
			note("STATS %d %d %d %d %d", s.Tasks, s.OpenMoves, s.CacheEntries, s.CacheLimit, s.HeldBytes)
			continue
		case <-a.Done():
		case <-term:
		}
		break
	}
	_ = a.Close() // Err says why it stopped
	note("DOWN %v %v", errors.Is(a.Err(), host.ErrReplaced), a.Err() == nil)
}

type flow struct {
	Nonce            uint64
	Sent, Got        uint32
	Left             int // messages to send before closing
	Reset, Long      bool
	Closed, PeerDone bool
	Paused           int  // ticks
	Failing          bool // it got a message while paused, so its error must come next
	Idle             int
}

type saved struct {
	Core, Echoes, Ticks int
	Extra               []uint64
	Tag                 string `json:",omitempty"`
	Step                uint64
	Slow                bool
	Pad                 int
	Flows               map[host.StreamID]*flow
}

type task struct {
	saved
	env   *host.Env
	who   string
	timer *host.Timer
}

func (t *task) note(what, f string, a ...any) { note(what+" "+t.who+" "+f, a...) }

func begin(env *host.Env) *task {
	return &task{env: env, who: fmt.Sprint(uint64(env.ID()), " ", env.Epoch(), " ", copies.Add(1))}
}

func newTask(env *host.Env, args []byte) (host.Task, error) {
	t := begin(env)
	t.Flows = map[host.StreamID]*flow{}
	if err := json.Unmarshal(args, &t.saved); err != nil {
		return nil, err
	}
	if rand.IntN(8) == 0 {
		t.Pad = rand.IntN(300_000)
	}
	t.note("NEW", "0 %s", t.Tag)
	return t, nil
}

func restorer(inline bool) func(*host.Env, []byte) (host.Task, error) {
	return func(env *host.Env, state []byte) (host.Task, error) {
		t := begin(env)
		n := binary.BigEndian.Uint32(state)
		if err := json.Unmarshal(state[4:4+n], &t.saved); err != nil || len(state) != 4+int(n)+t.Pad {
			t.note("BAD", "state")
			return nil, errors.New("bad state")
		}
		if !inline && rand.IntN(3) == 0 {
			time.Sleep(time.Duration(rand.IntN(80)) * time.Millisecond)
		}
		if rand.IntN(60) == 0 && !quiet.Load() {
			return nil, errors.New("a planned failure")
		}
		t.note("RESTORE", "%d", t.Step)
		return t, nil
	}
}

func (t *task) Checkpoint() ([]byte, error) {
	t.note("CHECKPOINT", "%d", t.Step)
	if t.Slow && rand.IntN(3) == 0 {
		time.Sleep(time.Duration(rand.IntN(80)) * time.Millisecond)
	}
	if rand.IntN(60) == 0 && !quiet.Load() {
		if rand.IntN(2) == 0 {
			panic("a planned panic")
		}
		return nil, errors.New("a planned failure")
	}
	b := must(json.Marshal(t.saved))
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...), make([]byte, t.Pad)...), nil
}

func (t *task) Resume() {
	t.Step++
	t.note("RESUME", "%d", t.Step)
	n := 0
	for s := range t.env.Streams() {
		if f := t.Flows[s.ID()]; f == nil {
			if s.Label != 1 { // 1: finished here, and waiting for its last acknowledgement
				t.note("BAD", "unknown-stream %d", s.Label)
			}
		} else if n++; f.Nonce != s.Label {
			t.note("BAD", "label %d %d", s.Label, f.Nonce)
		}
	}
	if n != len(t.Flows) {
		t.note("BAD", "streams-missing %d %d", n, len(t.Flows))
	}
	if t.timer == nil {
		t.timer = t.env.NewTimer(t.tick)
	}
	t.timer.Set(t.env.Now().Add(time.Duration(rand.IntN(20)) * time.Millisecond))
	if rand.IntN(3) == 0 {
		t.act()
	}
}

func (t *task) Suspend() {
	if rand.IntN(2) == 0 {
		t.act() // its last chance to send, dial and close
	}
	t.Step++
	t.note("SUSPEND", "%d", t.Step)
}

func (t *task) Stop(why error) {
	name := "other"
	for n, e := range map[string]error{"moved": host.ErrMoved, "deleted": host.ErrDeleted, "fenced": host.ErrFenced, "closed": host.ErrClosed, "abandoned": host.ErrAbandoned} {
		if errors.Is(why, e) {
			name = n
		}
	}
	t.note("STOP", "%s", name)
}

func (t *task) tick() {
	t.timer.Set(t.env.Now().Add(time.Duration(60+rand.IntN(80)) * time.Millisecond))
	if t.Ticks++; !quiet.Load() && rand.IntN(6000) == 0 {
		t.note("FAIL", "0")
		if rand.IntN(2) == 0 {
			panic("a planned panic")
		}
		t.env.Fail(errors.New("a planned failure"))
		return
	}
	t.act()
}

func zipf(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) }

func (t *task) act() {
	dialed, long := 0, 0
	for id, f := range t.Flows {
		s := t.env.Stream(id)
		if s == nil {
			t.note("BAD", "stream-vanished %d", f.Nonce)
			delete(t.Flows, id)
			continue
		}
		if f.Failing {
			t.note("BAD", "message-while-paused %d", f.Nonce)
		}
		if f.Paused > 0 {
			if f.Paused--; f.Paused == 0 {
				t.note("UNPAUSE", "%d", f.Nonce)
				s.Unpause()
			}
		}
		if s.Dialed() {
			if dialed++; f.Long {
				long++
			}
		}
		if f.Idle++; f.Idle > 200 && !quiet.Load() { // 20 s without a word: the peer is taken for dead
			t.reset(s, f)
		} else if !f.Closed && (s.Dialed() || f.PeerDone) && (!quiet.Load() || !f.Long) {
			if f.Left > 0 && !quiet.Load() && rand.IntN(2) == 0 {
				t.send(s, f)
			}
			if f.Sent > 0 || !s.Dialed() {
				t.finish(s, f)
			}
		}
	}
	if quiet.Load() || dialed >= 4 || rand.IntN(3) != 0 {
		return
	}
	peer := addr.ID(min(zipf(t.Core), t.Core))
	if r := rand.IntN(10); r == 0 && t.Echoes > 0 {
		peer = addr.ID(t.Core + 1 + rand.IntN(t.Echoes))
	} else if r == 1 && len(t.Extra) > 0 {
		peer = addr.ID(t.Extra[rand.IntN(len(t.Extra))])
	}
	s, err := t.env.Dial(peer)
	if err != nil {
		t.note("BAD", "dial %q", err)
		return
	}
	f := &flow{Nonce: 2 + rand.Uint64N(1<<52), Left: 1 + rand.IntN(6), Reset: rand.IntN(10) == 0}
	if long == 0 {
		f.Long, f.Left = true, 1<<30
	}
	s.Label, t.Flows[s.ID()] = f.Nonce, f
	t.note("DIAL", "%d %d %d", f.Nonce, uint64(peer), uint64(s.ID()))
	for rand.IntN(4) != 0 && f.Left > 0 && f.Sent < 6 {
		t.send(s, f)
	}
	if f.Sent > 0 {
		t.finish(s, f)
	}
}

func (t *task) finish(s *host.Stream, f *flow) {
	if f.Closed || f.Left > 0 && !quiet.Load() {
		return
	}
	if f.Reset {
		t.reset(s, f)
		return
	}
	t.Step++
	t.note("CLOSE", "%d %d %d", f.Nonce, side(s), f.Sent)
	s.Close()
	if f.Closed = true; f.PeerDone {
		t.forget(s)
	}
}

func (t *task) forget(s *host.Stream) { s.Label = 1; delete(t.Flows, s.ID()) }

func (t *task) reset(s *host.Stream, f *flow) {
	t.note("RESET", "%d %d %d", f.Nonce, side(s), uint64(s.Peer()))
	s.Reset()
	delete(t.Flows, s.ID())
}

func side(s *host.Stream) int {
	if s.Dialed() {
		return 0
	}
	return 1
}

// A message is: crc, nonce, from, to, sender's epoch, number, side, filling.
func (t *task) send(s *host.Stream, f *flow) {
	size := 41 + rand.IntN(200)
	if r := rand.IntN(1000); r < 2 {
		size = 41 + rand.IntN(200_000)
	} else if r < 100 {
		size = 41 + rand.IntN(5000)
	}
	b, be := make([]byte, size), binary.BigEndian
	for i := 37; i < size; i += 97 {
		b[i] = byte(rand.Uint32())
	}
	be.PutUint64(b[4:], f.Nonce)
	be.PutUint64(b[12:], uint64(t.env.ID()))
	be.PutUint64(b[20:], uint64(s.Peer()))
	be.PutUint32(b[28:], t.env.Epoch())
	be.PutUint32(b[32:], f.Sent)
	b[36] = byte(side(s))
	be.PutUint32(b, crc32.ChecksumIEEE(b[4:]))
	if err := s.Send(b); errors.Is(err, host.ErrFull) {
		return
	} else if err != nil {
		t.note("BAD", "send %d %q", f.Nonce, err)
		return
	}
	t.Step++
	t.note("SEND", "%d %d %d", f.Nonce, side(s), f.Sent)
	f.Sent++
	f.Left--
}

func (t *task) Accept(s *host.Stream) {
	t.Flows[s.ID()] = &flow{Left: 1 << 30}
	t.note("ACCEPT", "%d %d", uint64(s.Peer()), uint64(s.ID()))
}

func (t *task) Established(s *host.Stream) { t.note("OPEN", "%d", s.Label) }
func (t *task) Writable(*host.Stream)      {}

func (t *task) Message(s *host.Stream, b []byte) {
	f, be := t.Flows[s.ID()], binary.BigEndian
	if f == nil || len(b) < 41 || be.Uint32(b) != crc32.ChecksumIEEE(b[4:]) {
		t.note("BAD", "message %d %v", s.Label, f == nil)
		return
	}
	nonce := be.Uint64(b[4:])
	if f.Nonce == 0 {
		f.Nonce, s.Label = nonce, nonce
		if rand.IntN(12) == 0 { // this end will stop first
			f.Left, f.Reset = rand.IntN(4), rand.IntN(3) == 0
		}
	}
	if nonce != f.Nonce || f.PeerDone {
		t.note("BAD", "stray %d %d %v", nonce, f.Nonce, f.PeerDone)
	}
	f.Failing = f.Paused > 0
	t.Step++
	f.Idle = 0
	t.note("RECV", "%d %d %d %d %d %d %d %d", nonce, side(s), be.Uint32(b[32:]), b[36], be.Uint64(b[12:]), be.Uint32(b[28:]), be.Uint64(b[20:]), uint64(s.Peer()))
	if f.Failing {
		return
	}
	if rand.IntN(50) == 0 {
		f.Paused = 1 + rand.IntN(2)
		t.note("PAUSE", "%d", nonce)
		s.Pause()
	}
	if !s.Dialed() && !f.Closed {
		if f.Left > 0 {
			t.send(s, f)
		}
		if f.Left <= 0 {
			t.finish(s, f)
		}
	}
}

func (t *task) Closed(s *host.Stream, err error) {
	name := "nil"
	for n, e := range map[string]error{"reset": host.ErrReset, "restarted": host.ErrPeerRestarted, "gone": host.ErrPeerGone, "timeout": host.ErrTimeout, "protocol": host.ErrProtocol} {
		if errors.Is(err, e) {
			name = n
		}
	}
	f := t.Flows[s.ID()]
	if f == nil {
		t.note("LATE", "%d %s", uint64(s.Peer()), name)
		return
	}
	t.note("END", "%d %d %s", f.Nonce, side(s), name)
	if f.Idle = 0; err != nil {
		delete(t.Flows, s.ID())
		return
	}
	if f.Failing {
		t.note("BAD", "message-while-paused %d", f.Nonce)
	}
	if f.PeerDone = true; f.Closed {
		t.forget(s)
		return
	}
	f.Long, f.Left = false, min(f.Left, rand.IntN(3)) // it may still send
	t.finish(s, f)
}
