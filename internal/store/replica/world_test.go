package replica

import (
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

// A world runs Cores from one seed, on disks and a network in memory, and checks
// at every step that nothing committed is ever changed or lost.
type world struct {
	t      testing.TB
	rng    *rand.Rand
	now    time.Time
	events eventQueue
	serial int
	nodes  []*node
	peers  []addr.Locator
	trace  uint64 // a hash of every message delivered

	snapshotBytes   int64
	weight          uint64        // of each command; see ledger
	delay, diskTime time.Duration // the most that a message and a job take
	batch           time.Duration // the most that a Tick waits for more calls
	loss            float64
	ballast         int // of each snapshot
	// drop, if set, decides which messages are lost.
	drop func(from, to *node, m message) bool

	history  []uint64 // every value that is known to be committed, in order
	acked    int      // how much of it a proposer has been told of
	refused  map[uint64]bool
	next     uint64
	open     int  // calls without an answer
	vouching bool // commits may be lost, so only the answers to calls are checked
	// aloneIsExcused: a replica whose disk and configuration both name only itself cannot know better. It is given no calls.
	aloneIsExcused bool
}

type node struct {
	w             *world
	address       addr.Locator
	data, runtime *vfs.Mem
	boots         int
	crystal       *crystal // nil if it tells no uptime
	clusterID     string
	full, brimful bool          // see cramped
	syncTime      time.Duration // added to each job
	unreadable    string        // a file
	replaced      bool          // it is of a store that has been restored elsewhere, and is given no calls
	*process                    // nil while it is down
	cut           bool          // from everyone
	saved         map[uint64]bool
	// rate, if set, is the bytes a second at which bulk messages reach it. They queue until linkFree.
	rate, received int
	linkFree       time.Time
}

type process struct {
	*Core
	node     *node
	machine  *ledger
	wake     time.Time
	resume   time.Time // it is paused until then
	hungDisk time.Time
	work     []*func()
	checked  int // how much of the machine has been compared with the history
	open     int
}

type event struct {
	at     time.Time
	serial int
	do     func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || q[i].at.Equal(q[j].at) && q[i].serial < q[j].serial
}

func (q *eventQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

var dawn = time.Unix(1_800_000_000, 0)

// newWorld returns replicas that are created but not started.
func newWorld(t testing.TB, seed uint64, replicas int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: dawn, refused: map[uint64]bool{},
		delay: time.Millisecond, diskTime: 2 * time.Millisecond}
	for range replicas {
		w.peers = append(w.peers, w.addNode().address)
	}
	for _, n := range w.nodes {
		must(t, Init(InitConfig{Members: w.peers, Data: n.data}))
	}
	return w
}

// runningWorld returns a store in which all serve, its leader and its followers.
func runningWorld(t testing.TB, replicas int) (*world, *node, []*node) {
	w := newWorld(t, 1, replicas)
	start(w.nodes...)
	w.commit()
	w.settle()
	return w, w.leader(), w.except(w.leader())
}

func (w *world) addNode() *node {
	n := &node{w: w, address: addr.Locator(10<<40 | len(w.nodes)<<16 | 7000), data: &vfs.Mem{}, runtime: &vfs.Mem{}, saved: map[uint64]bool{}}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) except(nodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, do})
}

// until runs the world until done holds, and reports whether it did in time.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end := w.now.Add(limit)
	for !done() {
		if len(w.events) == 0 || w.events[0].at.After(end) {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	return true
}

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) await(what string, done func() bool) {
	w.t.Helper()
	if !w.until(30*time.Second, done) {
		w.fatalf("gave up waiting for %s", what)
	}
}

func (w *world) fatalf(format string, args ...any) {
	w.t.Helper()
	var b strings.Builder
	for _, n := range w.nodes {
		if n.process == nil {
			fmt.Fprintf(&b, "\n%v is down", n.address)
			continue
		}
		s := n.Status()
		fmt.Fprintf(&b, "\n%v %x %s %s serving=%v era=%d term=%d applied=%d suspect=%v %q", n.address, n.Core.saved.ID,
			s.Phase, s.Role, n.serving, s.Era, s.Term, s.Applied, n.Core.saved.Suspect, s.Waiting)
		for _, m := range n.roster {
			fmt.Fprintf(&b, " %04x:%t:%t", m.ID>>48, m.Voter, m.WasVoter)
		}
	}
	w.t.Fatalf("at %v: %s%s", w.now.Sub(dawn), fmt.Sprintf(format, args...), b.String())
}

func start(nodes ...*node) {
	for _, n := range nodes {
		must(n.w.t, n.start())
	}
}

func (n *node) start() (err error) {
	w := n.w
	p := &process{node: n, machine: &ledger{weight: w.weight, ballast: w.ballast}}
	cfg := CoreConfig{Self: n.address, ClusterID: n.clusterID, Peers: w.peers, Machine: p.machine, Runtime: n.runtime, Boot: strconv.Itoa(n.boots),
		SnapshotBytes: w.snapshotBytes, Rand: rand.New(rand.NewPCG(w.rng.Uint64(), 0)),
		Data: Observe(cramped{unreadable{n.data, n.unreadable}, &n.full, &n.brimful}, func(entries []Entry) {
			for _, e := range entries {
				n.saved[valueOf(e.Command)] = true
			}
		})}
	if *verbose {
		cfg.Logger = slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration("at", w.now.Sub(dawn))
			}
			return a
		}})).With("node", n.address)
	}
	if n.crystal != nil {
		cfg.Uptime = n.uptime
	}
	if p.Core, err = NewCore(w.now, cfg, p); err == nil {
		n.process = p
		p.do(0, func() {})
	}
	return err
}

// crash kills the process. Its jobs get as far as the disk lets them.
func (n *node) crash() {
	if p := n.process; p != nil {
		n.data.Fail(n.w.rng.IntN(6), errors.New("killed"))
		n.runtime.Fail(n.w.rng.IntN(2), errors.New("killed"))
		for _, work := range p.work {
			(*work)()
		}
		n.w.open -= p.open
	}
	n.process = nil
	n.data.Fail(0, nil)
	n.runtime.Fail(0, nil)
}

func crash(nodes ...*node) {
	for _, n := range nodes {
		n.crash()
	}
}

func powerOff(nodes ...*node) {
	for _, n := range nodes {
		n.crash()
		n.data = n.data.PowerLoss(n.w.rng)
		n.boots++
	}
}

// do runs f and then Tick, after a delay and any pause, if the process still lives.
func (p *process) do(delay time.Duration, f func()) {
	w := p.node.w
	w.after(delay, func() {
		switch {
		case p.node.process != p:
		case w.now.Before(p.resume):
			p.do(p.resume.Sub(w.now), f)
		default:
			if f(); w.batch == 0 || w.rng.IntN(2) == 0 {
				p.tick()
			} else {
				p.tickAt(w.now.Add(w.upTo(w.batch)))
			}
		}
	})
}

func (p *process) tick() {
	w := p.node.w
	next := p.Tick(w.now)
	p.check()
	p.tickAt(next)
}

func (p *process) tickAt(next time.Time) {
	w := p.node.w
	if !p.wake.After(w.now) || next.Before(p.wake) {
		p.wake = next
		w.after(max(next.Sub(w.now), p.resume.Sub(w.now)), func() {
			if p.node.process == p && p.wake.Equal(next) {
				p.do(0, func() {})
			}
		})
	}
}

func (p *process) excused() bool {
	return p.node.replaced || p.node.w.aloneIsExcused && len(p.Members()) == 1
}

func (p *process) check() {
	w := p.node.w
	if w.vouching || p.excused() {
		return
	}
	if errors.Is(p.Err(), ErrDiverged) && p.machine.skew == 0 {
		w.fatalf("%v: %v", p.node.address, p.Err())
	}
	if !p.State().Serving || p.machine.skew != 0 {
		p.checked = 0
		return
	}
	w.record(p, len(p.machine.values))
}

// record checks the start of a machine against the history, and extends that.
func (w *world) record(p *process, n int) {
	for ; p.checked < n; p.checked++ {
		value := p.machine.values[p.checked]
		if p.checked == len(w.history) {
			w.history = append(w.history, value)
		}
		if w.history[p.checked] != value {
			w.fatalf("%v has %d at position %d, where %d was committed", p.node.address, value, p.checked, w.history[p.checked])
		}
		if w.refused[value] {
			w.fatalf("%d was refused, and then committed", value)
		}
	}
}

func (p *process) Send(address addr.Locator, b []byte) {
	w, from := p.node.w, p.node
	to := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.address == address })]
	if from.cut || to.cut || w.rng.Float64() < w.loss {
		return
	}
	if w.drop != nil {
		m, err := parseMessage(b)
		if must(w.t, err); w.drop(from, to, m) {
			return
		}
	}
	if to.received += len(b); to.rate != 0 && isBulk(b) {
		to.linkFree = w.now.Add(max(to.linkFree.Sub(w.now), 0) + time.Duration(len(b))*time.Second/time.Duration(to.rate))
		to.receive(to.linkFree.Sub(w.now)+w.delay, from, b)
		return
	}
	to.receive(w.upTo(w.delay), from, b)
	if w.rng.Float64() < w.loss {
		to.receive(w.upTo(3*time.Second), from, b)
	}
}

func (n *node) receive(delay time.Duration, from *node, b []byte) {
	w := n.w
	w.after(delay, func() {
		if p := n.process; p != nil {
			p.do(0, func() {
				for _, c := range b {
					w.trace = w.trace*31 + uint64(c)
				}
				if p.Receive(w.now, from.address, b); p.counters.Malformed > 0 {
					w.fatalf("%v sent a malformed message", from.address)
				}
			})
		}
	})
}

func (p *process) Go(work func(), done func(time.Time)) {
	w := p.node.w
	p.work = append(p.work, &work)
	w.after(w.upTo(w.diskTime)+p.node.syncTime+max(p.hungDisk.Sub(w.now), 0), func() {
		if p.node.process == p {
			p.work = slices.DeleteFunc(p.work, func(f *func()) bool { return f == &work })
			work()
			p.do(w.upTo(w.diskTime), func() { done(w.now) })
		}
	})
}

// A call is a request and, once it has ended, its outcome.
type call struct {
	value uint64
	ended bool
	err   error
}

func (p *process) begin() (*call, func(time.Time, error)) {
	w, c := p.node.w, &call{}
	w.open++
	p.open++
	return c, func(_ time.Time, err error) {
		if c.ended {
			w.fatalf("a call was answered twice")
		}
		if err != nil && errors.Is(err, ErrRefused) == errors.Is(err, ErrUnknown) {
			w.fatalf("%v is neither refused nor unknown", err)
		}
		c.ended, c.err = true, err
		w.open--
		p.open--
	}
}

func (p *process) propose() *call       { return p.proposeBy(p.Propose) }
func (p *process) proposeAtOnce() *call { return p.proposeBy(p.ProposeAtOnce) }

func (p *process) proposeBy(propose func(time.Time, []byte, func(time.Time, any, error))) *call {
	w := p.node.w
	c, end := p.begin()
	w.next++
	c.value = w.next
	p.do(0, func() {
		majority := len(p.Members())/2 + 1
		propose(w.now, command(c.value), func(now time.Time, result any, err error) {
			end(now, err)
			w.refused[c.value] = errors.Is(err, ErrRefused)
			if w.refused[c.value] && slices.Contains(w.history, c.value) {
				w.fatalf("%d was committed, and then refused", c.value)
			}
			if err != nil || w.vouching || p.machine.skew != 0 {
				return
			}
			position := result.(int)
			if w.record(p, position+1); w.history[position] != c.value {
				w.fatalf("the proposer of %d got the result of %d", c.value, w.history[position])
			}
			w.acked = max(w.acked, position+1)
			saved := len(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.saved[c.value] }))
			if saved < min(majority, len(p.Members())/2+1) {
				w.fatalf("%d was committed on %d disks", c.value, saved)
			}
		})
	})
	return c
}

func (p *process) read() *call {
	w := p.node.w
	c, end := p.begin()
	p.do(0, func() {
		acked := w.acked
		p.Read(w.now, func(now time.Time, err error) {
			if end(now, err); err == nil && len(p.machine.values) < acked {
				w.fatalf("a read saw %d commands after %d were acknowledged", len(p.machine.values), acked)
			}
		})
	})
	return c
}

// order adds, removes or replaces a replica; either may be nil.
func (p *process) order(joining, leaving *node) *call {
	w := p.node.w
	c, end := p.begin()
	p.do(0, func() {
		switch {
		case leaving == nil:
			p.ChangeMembers(w.now, joining.address, 0, end)
		case joining == nil:
			p.ChangeMembers(w.now, 0, leaving.address, end)
		default:
			p.ChangeMembers(w.now, joining.address, leaving.address, end)
		}
	})
	return c
}

func (w *world) outcome(c *call) error {
	w.t.Helper()
	w.await("an answer", func() bool { return c.ended })
	return c.err
}

// leader returns the replica that leads in the highest term, or nil.
func (w *world) leader() (leader *node) {
	for _, n := range w.nodes {
		if n.process != nil && !n.cut && !n.excused() && n.State().Leading && (leader == nil || n.State().Term > leader.State().Term) {
			leader = n
		}
	}
	return leader
}

// tryCommit reports whether a command can be committed in the time given.
func (w *world) tryCommit(limit time.Duration) bool {
	for end := w.now.Add(limit); w.now.Before(end) && w.until(end.Sub(w.now), func() bool { return w.leader() != nil }); w.run(time.Millisecond) {
		c := w.leader().propose()
		if w.until(end.Sub(w.now), func() bool { return c.ended }) && c.err == nil {
			return true
		}
	}
	return false
}

func (w *world) commit() {
	w.t.Helper()
	if !w.tryCommit(30 * time.Second) {
		w.fatalf("nothing commits")
	}
}

// settle waits until every member votes, serves and has the whole history.
func (w *world) settle() {
	w.t.Helper()
	w.await("all members to catch up", func() bool {
		leader := w.leader()
		return leader != nil && len(leader.roster) == len(leader.Members()) && !leader.roster.Joint() &&
			!slices.ContainsFunc(w.nodes, func(n *node) bool {
				return slices.Contains(leader.Members(), n.address) && (n.process == nil || !n.State().Serving ||
					!leader.roster.Seated(n.Core.saved.ID) || n.applied != leader.applied || n.Core.saved.Suspect || n.disk.busy ||
					!w.vouching && len(n.machine.values) != len(w.history))
			})
	})
}

// damage flips one bit of a file whose name has a prefix, or cuts the file short.
func (n *node) damage(prefix string, cut bool) {
	names, _ := n.data.List()
	for _, name := range names {
		data, err := vfs.ReadFile(n.data, name)
		if must(n.w.t, err); !strings.HasPrefix(name, prefix) || len(data) == 0 {
			continue
		}
		at := n.w.rng.IntN(len(data))
		if data[at] ^= 1 << n.w.rng.IntN(8); cut {
			data = data[:at]
		}
		f, err := n.data.Create(name)
		must(n.w.t, err)
		_, err = f.WriteAt(data, 0)
		must(n.w.t, errors.Join(err, f.Sync(), n.data.Sync()))
	}
}
